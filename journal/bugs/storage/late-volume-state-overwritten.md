# A late volume lost its evidence that the catalog was old

Found by a developer (a language model), while fixing [the late volume](late-volume-not-read.md).

**Symptom.** The meta nodes were restored from a backup, and a worker started before its volume was mounted. The leader never learned that it had lost
writes, so nothing protected the newer versions' shards.

**Cause.** The node compared only the catalog's id with the file on the volume, and then overwrote the file's counters and rollback time with its own.

**Fix.** A file that is ahead of the node's state is loaded as at a start, and the node obeys no leader that is behind it. A file from before a
rollback retains the volume's blobs.

**Test.** `test_a_late_volume_shows_that_a_backup_is_old` in `tests/cluster/test_catalog_identity.py`, which failed before the fix, and
`CatalogFileTest.ALateVolumeKeepsTheBlobsOfARollback`.
