# A rolling restart copied a database that lacked a record

Found by an independent tester (a language model), after records had got checksums. One flipped bit in the structure of the
raft leader's database hid a manifest. A rolling restart copied that database to all nodes, and the version's shards were deleted.

**Cause.** Every remaining record had a valid checksum, and nothing compared the sets of keys.

**Fix.** `DatabaseComparison` compares all keys and their revisions with each other voter, at a common revision. A learner
rejects its copy unless more voters agree than differ. A voter compares after its start, and then at growing intervals of up to
10 minutes. If the majority differs, it marks its directory as damaged and is replaced. A marked disk counts as lost in rounds.

The first version kept the mark in memory, as failed starts. One of two runs still lost the version, probably because the
damaged disk later seeded a new cluster.

An independent tester then found that a learner rejected its copy if a stalled voter's revision was compacted in it. Two voters
that agree now suffice (`test_a_node_rejoins_while_a_stalled_member_is_behind_the_compaction`).

A seed or a single meta node has no voter to compare with, so the database also proves its own completeness. Every write stores a digest of all keys
and their etcd versions in its transaction (`KeyDigest`). The versions show an older revision that a hidden record has uncovered.

- A seed with a wrong digest fails to start, like one with a wrong checksum. The round skips it if a quorum of other disks remains, and otherwise waits for the operator.
- A leader that finds a wrong digest, as on a single meta node or the only remaining disk, treats it as [lost writes](catalog-rollback.md), so the shards are kept.
  Its writes keep the digest wrong until that is recorded.

**Cost.** Each comparison reads the keys once per voter. A new leader reads all keys once more and keeps them in memory, and each write has one more put.
A record that is edited with `etcdctl` counts as damage. The digest cannot show that the latest transactions are hidden entirely; only the nodes' counters can.

**Tests.** `test_a_rolling_restart_copies_no_damaged_database`, `test_a_member_that_restarts_without_a_record_is_replaced`,
`test_forced_recovery_copies_no_database_that_lacks_a_record`, `test_a_single_meta_node_that_lacks_records_deletes_no_shard`, `StoredChunkTest.*KeyDigest*`,
`VersionCatalogTest.ASummaryWithoutItsManifestDeletesNoShard` and `PlanRestartTest.ADiskWithKnownDamageCountsAsLost`.
