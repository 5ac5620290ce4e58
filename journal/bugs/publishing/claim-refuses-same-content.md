# An interrupted S3 output refused its own content

Found by an independent tester (a language model).

**Symptom.** `model publish` could not complete an interrupted `model export` of the same version, and `write_recommendations` could not be repeated
with a DataFrame.

**Cause.** The [claim](delayed-s3-request.md) covered more than the content: whether the metadata already had its checksum, and the directory of a
temporary input.

**Fix.** A model's claim leaves out the checksum. Python names a temporary input after its content, and a ranking table's claim leaves out its directory.

A second tester broke the first fix twice. Hashing the text of `model.json` refused the claims of 0.4.0. Leaving out the directory of every input let two
queries mix (`test_a_ranking_table_is_not_completed_from_another_directory`).

**Test.** `test_a_publication_completes_an_interrupted_export` and `test_a_ranking_table_is_completed_with_the_same_frame` in
`tests/cluster/test_output_ownership.py`, which failed before the fix.
