# A rollback committed a version that had no copies

**Found by** an independent tester (a language model).

**How it showed.** `model rollback` to a version whose disks were lost reported a committed version, and made the newest version unreadable.

**Cause.** Jobs and imports commit only once their shards are durable. A rollback copied the manifest without asking.

**Fix.** It has the same condition. A shard without any copy is an error, and one that is short of copies makes the client wait and retry.

**Cost.** After a node has failed, a rollback waits for the new copies.

**Test.** `VersionCatalogTest.ARollbackNeedsDurableShards`.
