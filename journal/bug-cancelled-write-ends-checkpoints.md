# A job wrote no checkpoint after a full disk

**Found by** an independent tester (a language model).

**Symptom.** The workers' disks were full for 45 s. The job then skipped every checkpoint. No release had this bug.

**Cause.** A new change let the leader cancel failed writes, and `BlobStore` dropped their callbacks. So `ShardSaver` counted those shards as queued for ever.

**Fix.** A cancelled write calls its callback too. No caller takes that as proof of a copy: the leader counts only the reported copies.

**Cost.** None.

**Tests.** `BlobDirectoryTest.ACancelledWriteCallsItsCallback`.
