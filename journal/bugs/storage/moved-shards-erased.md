# Shards that appeared beside a new catalog file were erased

Found by an independent tester (a language model).

**Symptom.** All nodes ran with empty directories, and the operator moved `blobs/*` back before `catalog`. Every copy was deleted within 25 s. So were
those of a volume of 0.4.0 that was mounted before its worker had reached a leader.

**Cause.** The [fix for late volumes](late-volume-not-read.md) took an unchanged catalog file as evidence for blobs that appeared after it.

**Two fixes failed.** The first let a node delete a blob only if it lay beside the catalog file when that was loaded. It kept that in memory, and a second
tester showed that a restart erased the shards. The second stored it, and a third tester copied shards into a stopped node, or restarted it within 10 s
of the copy. Both inferred a blob's origin from the time at which it was seen.

**Fix.** A node writes an empty marker, `DIGEST.OWNER.owner`, before each blob. OWNER is the random id of its catalog file, which changes with the catalog, and
the time of the last rollback. A blob without that marker is served, and added to `retained_blobs`. That one rule also covers a rollback and a damaged catalog file.
The first catalog file of a directory marks the blobs of an earlier release. Another id in the file shows another volume, which the node loads as at a start.

**Cost.** One empty file per blob, and no further sync. A shard that a running node sees before its marker, during a slow copy, is retained.

**Test.** `test_shards_that_are_moved_back_without_their_catalog_are_kept` and `test_shards_that_are_merged_into_a_stopped_node_are_kept` in
`tests/cluster/test_catalog_identity.py`, and `CatalogFileTest.AVolumeOfAnEarlierReleaseMayAppearBeforeTheFirstLeader`. All failed before.
