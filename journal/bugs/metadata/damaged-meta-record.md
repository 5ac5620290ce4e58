# One flipped bit in an etcd database deleted versions

Found by an independent tester (a language model). A bit of `first_retained_version` flipped on one member. A rolling
restart copied it to all members, or a leader that reached only that member trusted it, and retention deleted two
versions.

**Cause.** Records had no checksum. The only check compared members, which share the damage after a copy, and it gave up
after 1 s.

**Fix.** Each chunk starts with a magic number and the CRC-32C of its key and payload. A damaged page is no answer; if
every member returns one, the record gets a value that no decoder accepts. Learners and seeds verify their whole
database before it replaces the old one. When one finds damage, the voters verify theirs, and a damaged raft leader
transfers its leadership. A leader that gets no two equal answers resigns. A leader adds the checksum to each old chunk
that it reads.

The first design removed every use of a single answer. That would deadlock a seed, which needs a leader to add members,
so one undamaged answer is accepted from a cluster's only voter.

**Cost.** 16 bytes per chunk, and one read of the database at each rejoin. Release 0.4.0 cannot read the new chunks.
Damage that two members shared before the upgrade gets a valid checksum.
[Missing records](missing-meta-record.md) need another check.

**Tests.** `test_a_rolling_restart_copies_no_damaged_database`,
`test_a_damaged_record_of_a_single_meta_node_deletes_nothing`, `StoredChunkTest` and `ChunkChecksumTest`.
