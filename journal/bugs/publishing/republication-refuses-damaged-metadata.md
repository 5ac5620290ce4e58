# Publishing again did not repair a damaged `model.json`

Found by an independent tester (a language model).

**Symptom.** After one flipped bit, readers refused the root, and `model publish` asked for a new location. The bug was in no release.

**Cause.** The new comparison of the whole `model.json` took a damaged file for another model's.

**Fix.** A file with the version's digest that fails its own checksum is replaced, in directories and on S3.

**Test.** `test_publishing_again_repairs_a_damaged_model_json` in `tests/cluster/test_output_ownership.py`, which failed before the fix.
