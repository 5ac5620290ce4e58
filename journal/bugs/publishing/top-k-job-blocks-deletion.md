# `model delete` freed nothing while a top-k job waited for space

**Found by** an independent tester (a language model).

**Symptom.** The disks were full, the job's `waiting_reason` recommended a deletion, and the deletion had no effect for 600 s.

**Cause.** A job suspends all deletion until its replicas have reported their blobs, and with `--publish-top-k` they report only after some writes have ended.

**Fix.** A job's suspension exempts the shards of deleted versions, unless a copy has been written since it began.

**Cost.** None. A leader that starts during the commit cannot tell old copies from new ones, and protects those that are reported after its suspension began.

**Test.** `FullDiskTest.DeletingAVersionUnblocksTheKnownItems`.
