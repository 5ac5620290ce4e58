# A new cluster did not recover from its only disk if that lacked a record

Found by a developer (a language model) while testing the [key digest](missing-meta-record.md). Four meta disks were lost in the cluster's first
15 minutes, and damage hid a record on the fifth. A forced recovery gave no leader.

**Cause.** Until etcd's first snapshot, after 5,000 entries, a learner replays the whole log. Its database then had the record and the seed's did not, so it
rejected its copy. Accepting it would have given two voters that disagree.

**Fix.** The learner's database was the correct one, and the seed can build it too. A seed now verifies its key digest even as the only disk. After a failed
start, or with a damage mark, it deletes the database from its provisional copy if the log has no snapshot and no damage. etcd replays the log, which
restores the record. The original directory is kept. An only disk that cannot be rebuilt is accepted at the second start, as lost writes.

Rebuilding every seed was rejected: a valid database may hold more than a log that has lost its end.

**Cost.** One more start of a damaged seed. A disk with both a hidden record and a damaged log is not rebuilt.

**Tests.** `test_a_new_cluster_recovers_from_its_only_disk_if_that_lacks_a_record`. `test_forced_recovery_skips_a_database_that_cannot_be_rebuilt` and
`test_the_only_disk_is_accepted_if_its_database_cannot_be_rebuilt` cover the cases with a snapshot, which are unchanged.
