# Shards that appeared beside a new catalog file were erased

Found by an independent tester (a language model).

**Symptom.** All nodes ran with empty directories, and the operator moved `blobs/*` back before `catalog`. Every copy was deleted within 25 s. So were
those of a volume of 0.4.0 that was mounted before its worker had reached a leader.

**Cause.** The [fix for late volumes](bug-late-volume-not-read.md) took an unchanged catalog file as evidence for blobs that appeared after it.

**Fix.** A blob that appears may be deleted only if it lay beside the catalog file when that was loaded, or if this catalog has deleted it before.
Each catalog file has a random id, so that a node notices another volume and loads it as at a start. It does the same if blobs precede its first file.

Any other blob that appears is served, and makes the node retain all its blobs. That was first kept in memory, and a second tester showed that a restart
of the worker then erased them. Shards that are copied beside another catalog's file while the node is stopped still count as that catalog's,
since it cannot tell them from its own garbage (`test_shards_that_are_merged_into_a_stopped_node_are_kept`, an expected failure).

**Test.** `test_shards_that_are_moved_back_without_their_catalog_are_kept` in `tests/cluster/test_catalog_identity.py`, and
`CatalogFileTest.AVolumeOfAnEarlierReleaseMayAppearBeforeTheFirstLeader`. Both failed before the fix.

**Open.** A third tester showed that a restart before the next listing, within 10 s of the copy, acts like a copy into a stopped node.
