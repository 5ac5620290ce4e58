# A new leader reported no shortage before it had read all versions

Found by an independent tester (a language model).

**Symptom.** After a failover, `under_replicated` was 0 for a moment although an old version had no copies.

**Cause.** Only the shards of manifests that had been read were counted.

**Fix.** Each unread version counts as one.

**Test.** `test_the_lost_shards_of_an_old_version_always_count` in `tests/cluster/test_copy_count_after_failover.py`, which failed before.
