# A restoration from a publication invalidated earlier backups

Found by an independent tester, a language model.

**Symptom.** After a power cut, three of four workers started 25 s late, so a version was rebuilt from its publication. That was later overwritten. A backup from before the power cut then restored the version as `unreadable`, although no disk had failed.

**Cause.** Rebuilt shards have other digests. The original ones were deleted as garbage when their holders returned.

**Fix.** The manifest keeps `replaced_shards`, which are kept and repaired if they return, until the version is deleted. Going back to them was rejected, since it would invalidate the backups made in between.

**Cost.** Such a version takes up to twice its disk space.

**Limit.** If the original shards are lost for good, an earlier backup still needs the publication.

**Test.** `RestorationTest.ReplacedShardsThatReturnStayUntilTheVersionIsDeleted`.
