# The shards that nodes retained after a restore were neither protected nor ever freed

**Found by** an independent tester, a language model.

**Symptom.** After the restore of an older backup, a paced replacement of the workers lost the version of the newer backup. After any restore, drains never ended,
and the shards of deleted versions stayed for good.

**Cause.** Retention was a node's private refusal to delete. The leader saw such shards as garbage, so repair, handover and readiness ignored them, and only the drain had a check of its own.
A node could not learn that the catalog knew a shard and had deleted it.

**Fix.** A retained or adopted copy of a blob that the catalog does not know is a version's reference (`BlobReferences::UpdateRetention`), so everything that protects a version protects it.
The leader tells the holders of new copies to retain them. A removal says that the leader has seen the retention, and the node then obeys it. The leader orders one only for a surplus copy,
or for a version that it has deleted. The blobs of deleted versions that precede the loss of writes are recorded in `catalog/released_blobs/`, for workers that were down.
`HasRetainedCopies`, its warning, the two sets of each inventory and `is_unknown` are gone.

**Options.** Releasing a shard as soon as the catalog references it needs a write on every node, and still misses a worker that is down until after the deletion.

**Cost.** Retained shards keep three copies, so freeing them by hand needs all nodes stopped. A version that was deleted under the restored catalog is also gone for a newer backup.
A restore leaves about 35 bytes per blob of the versions that it lists in the catalog, until the next one.

**A wrong guess.** The released blobs were first recorded for good. An independent tester, a language model, trained the same bits again and restored a backup from before that job, which deleted its shards.
A release now holds only until the next loss of writes. For the same reason a version that a new leader finds retired, and that precedes such a loss, releases nothing; no test covers that case.

**Tests.** tests/cluster/test_retained_shards.py and `CatalogFileTest.ACopyOfARetainedBlobIsKeptUntilItIsReleased`. Three tests in test_catalog_identity.py required a drain or a deletion
to be blocked. They now require three other copies before `drained`, and that an unknown shard stays.
