# `load_factors` returned part of a damaged shard

Found by an independent tester (a language model).

**Symptom.** One flipped bit in `shard.count` gave 56 of 150 users, with no error.

**Cause.** The checksum of `model.json` omits `shard`, so that the shards of an export can be combined, and the loader derived its parts from that key
alone.

**Fix.** It also lists the table, and fails if there are other parts. Loading a shard from S3 therefore needs `s3:ListBucket`.

**Test.** `test_python_refuses_a_shard_whose_count_is_damaged` in `tests/cluster/test_model_verification.py`, which failed before the fix.
