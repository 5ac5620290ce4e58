# A query of an S3 root failed during a publication

Found by an independent tester (a language model).

**Symptom.** `recommend s3://ROOT` reported a damaged `latest.json` in 2 of 91 queries during 8 publications.

**Cause.** Arrow takes an object's size from one request, and reads that range with a second. The new key `directories` changes the size with each
publication.

**Fix.** A whole-file read on S3 asks for the size again afterwards, and repeats if that has changed. It costs one more request. Python already
repeated its load.

**Test.** `test_a_query_reads_latest_while_a_publication_replaces_it` in `tests/cluster/test_output_ownership.py`, which failed before the fix.
