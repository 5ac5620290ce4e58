# Status reads delayed submissions behind a slow raft leader

Found by an independent tester (a language model). With 0.15 s per sync on the raft leader, and 24 clients that polled the status of an earlier job,
`submit` and 48 `job status` commands exited with code 3. Nothing was lost.

**Cause.** Each request queued one `ReadPrefix`, which was a raft entry of its own and ended a [batch of commits](../metadata/slow-raft-leader.md). The queue grew
faster than etcd answered.

**Fix.** One transaction reads all queued prefixes under which no earlier write is queued. The reads then stay in the queue as leadership checks, which
are batched, so call order and linearizability are unchanged. The first version shared only the result of one prefix, which did not help with many jobs.

The gateway returns at most 4 MiB, and etcd limits a range only by its number of entries. With the worst-case size, a transaction would hold one ledger
of 200 epochs. So `PagePlanner` records the size of each value that the term has read or written, and a transaction holds over 3,000 small entries.

**Cost.** The leader keeps one more copy of all keys. A new leader's first read of an archived value assumes the worst-case size.

**Tests.** `BatchedReadTest`, and in `EtcdMetaStoreTest`: `CoalescesQueuedReadsOfOnePrefix`, `BatchesQueuedReadsOfDistinctPrefixes` (101 transactions
before) and `QueuedReadsObserveEarlierWrites`.
