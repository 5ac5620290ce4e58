# Workers were `drained` while they held the only copies

Found by an independent tester (a language model).

**Symptom.** Draining workers that started on slow disks were shown as `drained`. Stopping them, as the manual says, made the version unreadable.

**Cause.** A node reported an empty, complete inventory before it had listed its disk, and `drained` meant only that no copy was known on the node.

**Fix.** A node reports its inventory once it has listed its disk. `drained` now needs positive evidence: that report, and three copies of every
version's shards. The second condition covers a worker that starts with its volume unmounted, or whose copies are unreadable. It has a cost: while any
shard lacks copies, every draining node shows `draining`, and a lost version must be deleted before a drain can end.

**Test.** `ANodeMayHoldCopiesUntilItHasListedItsDisk` in `tests/unit/coordinator/blob_directory_test.cc`, and
`test_workers_that_start_without_their_disks_are_not_drained` in `tests/cluster/test_copy_placement.py`. Both failed before the fix.
