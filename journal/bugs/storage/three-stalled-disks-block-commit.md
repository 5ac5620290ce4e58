# A commit waits if all three replicas of a segment have stalled disks

Found by an independent tester (a language model). Release 0.6.0 has it too, and it exceeds the two failures that are promised.

**Symptom.** With `fsync` blocked on three neighbours of 10 workers, the job stayed in `committing` until the disks returned. With two, it committed in 2 to 5 s.

**Cause.** `BlobReferences::Review` scheduled replications only for a blob that had a durable copy. A pending write served as a source, but started none.

**Fix.** A pending write on a disk that has reported a stall starts replications too. The report takes 15 s or more, which the commit still waits.
Counting every pending write would be faster, but each shard of a healthy commit passes through that state. A change of the writer's node reviews its pending writes, which cancels the orders if it has died.

**Test.** `FinalShards.BypassTheStalledDisksOfAllReplicas`. Its commit took 200 s, the length of the stall, in each of five seeds, and now takes under 30.
