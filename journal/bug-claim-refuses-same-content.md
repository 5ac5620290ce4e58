# An interrupted S3 output refused its own content

Found by an independent tester (a language model).

**Symptom.** `model publish` could not complete an interrupted `model export` of the same version, and `write_recommendations` could not be repeated
with a DataFrame.

**Cause.** The [claim](bug-delayed-s3-request.md) covered more than the content: whether the metadata already had its checksum, and the directory of a
temporary input.

**Fix.** A model's claim covers the text of `model.json`, and a ranking table's only the last component of each input's path.
Python names a temporary input after its content.

**Test.** `test_a_publication_completes_an_interrupted_export` and `test_a_ranking_table_is_completed_with_the_same_frame` in
`tests/cluster/test_output_ownership.py`, which failed before the fix.
