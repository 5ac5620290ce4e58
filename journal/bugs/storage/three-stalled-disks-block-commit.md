# A commit waits if all three replicas of a segment have stalled disks

**Open.** Found by an independent tester (a language model). Release 0.6.0 has it too, and it exceeds the two failures that are promised.

**Symptom.** With `fsync` blocked on three neighbours of 10 workers, the job stayed in `committing` until the disks returned. With two, it committed in 2 to 5 s.

**Cause,** by reading. `BlobReferences::Review` schedules replications only for a blob that has a durable copy. A pending write serves as a source, but starts none.

**Option.** Count pending writes there. Every shard passes through that state in a healthy commit, so the change needs measurements of the extra traffic, and must cancel the orders when the last writer dies.

**No test.** A simulation that stalls the three disks after the first epoch showed the wait in only some seeds.
