# Open: shards that are copied to a running worker survive model delete

Found by an independent tester (a language model).

**Symptom.** An operator copied a worker's `catalog` back, and then its `blobs`. After `model delete`, the files remained, and the worker stayed
`draining`.

**Cause.** A node [retains blobs whose origin nothing shows](bug-moved-shards-erased.md).

**Fix.** Open. Deleting them was the earlier behaviour, and it erased versions.

**Test.** `test_a_deletion_reaches_shards_that_were_copied_back` in `tests/cluster/test_late_volumes.py`, which is expected to fail.
