# Full disks blocked a rollback and a publication

Found by an independent tester (a language model).

**Symptom.** While every disk was full, a version with three intact copies could be neither rolled back nor published. The waiting publication also
kept `model delete` from freeing its space.

**Cause.** A full node counted neither as a holder nor as a worker, although both requests only read its disk.

**Fix.** A rollback counts the copies of full workers. A publication without a top-k runs on them if no other worker is in service. A top-k stores
item chunks, and still needs space.

**Test.** `FullDiskTest.ARollbackNeedsNoSpace` and `TransferTest.WorkersWithFullDisksPublish`, which failed before.
