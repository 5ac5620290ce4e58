# Status reads delay submissions behind a slow raft leader (partly open)

Found by an independent tester (a language model). With 0.15 s per sync on the raft leader, and 24 clients that polled the status of an earlier job,
`submit` and 48 `job status` commands exited with code 3. Nothing was lost.

**Cause.** Each request queues one `ReadPrefix`, which is a raft entry of its own and ends a [batch of commits](bug-slow-raft-leader.md). The queue grew
faster than etcd answered.

**Fix.** A finished read shares its result with the queued reads of the same prefix, up to the first write under that prefix. They stay queued as
leadership checks, which are batched, so call order and linearizability are unchanged.

**Cost.** One more copy of each result.

**Open.** Reads of distinct prefixes, such as those of many different jobs, still take one transaction each.

**Tests.** In `EtcdMetaStoreTest`: `CoalescesQueuedReadsOfOnePrefix` (101 transactions before, 2 now), `QueuedReadsObserveEarlierWrites`, and the expected
failure in `BatchesQueuedReadsOfDistinctPrefixes`.
