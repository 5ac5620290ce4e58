# One slow meta disk made reads and submissions time out

Found by an independent tester (a language model). With 0.2 s per sync on the raft leader and 24 clients that ran `recommend`, most reads and a submission
exited with code 3.

**Cause.** Each read commits a lease, and the store sent one commit per etcd transaction. Its queue grew faster than etcd answered.

**Fix.** Group commit: one transaction holds the queued commits, up to the first that overlaps an earlier one, a read, or 256 writes. Order and atomicity are
unchanged. In two runs of the tester's case, all 268 reads succeeded.

**Cost.** None was measured. The slow member stays the raft leader, so the job took 10 and 12 s in those runs.

**Test.** `EtcdMetaStoreTest.BatchesQueuedCommitsUnlessTheyOverlap`.
