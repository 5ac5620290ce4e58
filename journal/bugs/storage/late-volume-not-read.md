# A volume that was mounted after its worker had started was not read

Found by an independent tester (a language model).

**Symptom.** All nodes were `live` and every file was intact, but the export failed until the workers were restarted.

**Cause.** The store listed its directory once.

**Fix.** The blob store lists its directory every 10 s. It reports a file that has appeared only after the node has read `catalog` and
`retained_blobs` again, so the volume's own record decides whether the leader may delete it. Watching the directory's inode was the first plan, but it
misses files that are copied back.

**Test.** `test_a_volume_that_is_mounted_late_is_read` in `tests/cluster/test_late_volumes.py`, which failed before the fix.
