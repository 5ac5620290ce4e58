# Retained shards were drained away, or could not be freed

**Found by** an independent tester (a language model), in the [fix for lost writes](../metadata/catalog-rollback.md).

**How it showed.** On a restored backup, workers showed `drained` while they held the only shards of the lost versions. Workers whose disks were full
at the restore had no `retained_blobs` to delete, and deleted nothing from then on.

**Cause.** The leader did not know which blobs a node retains. Recording the loss needed free space.

**Fix.** An inventory marks retained copies. A node with an unreferenced one stays `draining`, and `cluster status` says how to give it up. On a full disk
the node writes an empty list, which retains every blob, and overwrites its state in place.

**Cost.** Retained shards are kept where they are, and are not copied again after a disk is lost.

**Test.** `test_a_restored_backup_repeats_no_job_and_abandons_no_shard` in `tests/cluster/test_catalog_identity.py`, and
`CatalogFileTest.TheOperatorCanFreeADiskThatWasFullAtARollback`.
