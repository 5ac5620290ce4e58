# A change of leader kept the shards of a deleted version for good

**Found by** CI under load: `test_a_node_without_a_valid_catalog_file_keeps_only_unknown_shards` timed out. Its log shows a new term 2.6 s after the deletion.

**Cause.** A worker without a valid `catalog` file retains all its blobs. The leader knew only in memory that they belonged to a deleted version, and deletes shards 3 s after their manifest.
`catalog/released_blobs/` covered only versions that precede a loss of writes. The next leader took the copies for those of a lost version. The first suspect, the new write queue, had no part in it.

**Fix.** A deletion is also recorded if a node retains one of the version's blobs, or if the inventories are incomplete. Recording every deletion would grow the catalog each night.

**Cost.** About 35 bytes per blob of such a version, until the next restore.

**What remains.** A worker that is down during the deletion and returns without its `catalog` file keeps those shards, and logs how to free them.

**Test.** `test_the_next_leader_deletes_the_retained_shards_of_a_deleted_version`.
