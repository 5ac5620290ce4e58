# A cancelled write could end a job's checkpoints

**Found by** an independent tester (a language model), by reading the code.

**Symptom.** After a failed write, a replica could skip every later checkpoint. Disk faults of 45 to 55 s on real processes did not show it. No release had this bug.

**Cause.** A new change let the leader cancel failed writes, and `BlobStore` dropped their callbacks. So `ShardSaver` counted those shards as queued for ever.

**Fix.** A cancelled write calls its callback too. No caller takes that as proof of a copy: the leader counts only the reported copies.

**Cost.** None.

**Tests.** `BlobDirectoryTest.ACancelledWriteCallsItsCallback`.
