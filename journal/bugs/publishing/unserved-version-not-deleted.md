# Retention kept an S3 version whose publication had failed at latest.json

Found by an independent tester (a language model).

**Symptom.** `--keep-versions 2` left the versions 2, 5 and 6.

**Cause.** The claim counted as the record of a failed publication only if `model.json` was missing.

**Fix.** It counts in both cases. The first fix took any claim, and a second tester showed that it deleted another model's publication whose claim had remained.
So a claim under a root now names its catalog and model (`test_retention_keeps_a_fixed_publication_that_has_a_claim`).

**Test.** `test_retention_deletes_a_publication_that_failed_at_latest` in `tests/cluster/test_output_ownership.py`, which failed before the fix.
