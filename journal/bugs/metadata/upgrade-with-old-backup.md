# An upgrade on an old backup of the meta nodes deleted the later versions

Found by an independent tester (a language model).

**Symptom.** The first start of 0.5.0 was on an outdated backup of the meta nodes. The workers deleted the shards of all later versions, and
the next job got the number of one of them.

**Cause.** Workers of earlier releases stored no counters, so they could not [show that the catalog was old](catalog-rollback.md).

**Fix.** A node lists the blobs of an earlier release in `adopted_blobs`. A deletion order says whether the leader has had a reference to the
blob, and a listed blob is deleted only if it has. So `model delete`, retention and the removal of surplus copies still free space.

**Cost.** Garbage from before the upgrade stays, as does an upgraded version's copy whose node or leader stops during its deletion. Deleting
the list and restarting the node frees them. The list takes about 35 bytes per blob, which must be free at the upgrade.

**Numbers.** No node can tell that the copy is old, so the operator says so with [`cluster restore`](../../design/catalog-lifecycle.md). Two automatic designs were rejected without being built. Recording lost writes at every upgrade would give all
upgraded clusters 13-digit numbers and stop `model delete` from freeing space. Doing so on an unknown blob would do the same for mere garbage.

**Drains.** A worker with unknown adopted shards was reported as `drained`, although it could hold their only copies. Its inventory now marks them, and they move first.

**Tests.** `test_an_upgrade_with_an_old_backup_deletes_only_known_shards`, `test_a_restore_advances_the_numbers_of_an_upgraded_old_backup` and
`test_an_upgraded_worker_is_drained_once_its_unknown_shards_have_moved`.
