# Readers accepted a damaged or exchanged model

**Found by** an independent tester (a language model).

**How it showed.** With one flipped bit in a part or in `model.json`, `load_factors`, `recommend --user` and `--warm-start` gave other values. Any digest in `latest.json`
was accepted. Ratings that differ by a constant give equal digests, so publishing the second model to the S3 prefix of the first kept the wrong `global_bias`.

**Cause.** Only an import verified everything, and writers took equal digests for equal models, although the digest covers only the shards.

**Fix.** Every reader verifies `model.json`, the digest in `latest.json` and each part that it uses. A lookup skips a part only if the new `dsgd.id_checksum` shows that
its ids are intact, since a damaged id would otherwise look like an unknown user. Writers compare the whole `model.json`. The digest keeps its definition, because stored versions and
part names depend on it. The checksums also expose a read that PyArrow left unfilled after an incomplete S3 reply, so `load_factors` tries S3 three times. It reads parts without checksums twice.

**Cost.** A lookup reads the whole part that has its id, and in a directory of 0.4.0 every part that it searches. `load_factors` needs `xxhash`, and hashes row by row in Python:
185,270 rows of rank 32 took 0.60 to 0.76 s instead of 0.36 to 0.47 s (three alternating runs on a loaded machine).

**Test.** `tests/cluster/test_model_verification.py`, the Python test in `test_s3_incomplete_replies.py`, and `test_the_same_digest_with_other_metadata_is_refused`.
