# Shards stayed on full workers although other nodes had space

Found by an independent tester (a language model). It was a regression of [an earlier fix](repair-leaves-disks-full.md), and in no release.

**Symptom.** With three of three workers full, no job committed. With two of four full, `under_replicated` stayed above 0 and `cluster drain` never ended.

**Cause.** While fewer than three workers had space, a version's shard with three intact copies on workers was never copied.

**Fix.** That repair is deferred only while a full worker has a surplus copy that is about to be deleted, and for 5 s afterwards.

**Cost.** During an outage that fills the workers, the repair fills the meta nodes too, up to etcd's reserve. They are freed when the worker returns.

**Test.** `BlobDirectoryTest.VersionShardsMoveFromFullWorkersToMetaNodes`.
