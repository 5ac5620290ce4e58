# Shards that were copied back to a running worker survived model delete

Found by an independent tester (a language model).

**Symptom.** An operator copied a worker's `catalog` back, and then its `blobs`. After `model delete`, the files remained, and the worker stayed
`draining`.

**Cause.** Nothing showed the origin of a blob that appeared, so the node retained all of its blobs.

**Fix.** Each blob has a [marker that names its catalog file](moved-shards-erased.md), and a copy of the directory includes it.

**Test.** `test_a_deletion_reaches_shards_that_were_copied_back` in `tests/cluster/test_late_volumes.py`, which failed before.
