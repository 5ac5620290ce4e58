# One faulty meta node blocked the recovery of the others

Found by an independent tester (a language model). No leader appeared after a power cut if the longest log had a damaged
database or belonged to a learner. A node that accepted no connections kept every other node from rejoining.

**Cause.** Only the longest log could seed, however often it failed. etcd panics when a learner forces a new cluster.
etcd allows one learner, and the leader waited for it without a timeout.

**Fix.** A round skips a disk from which etcd failed to start twice, provided that a quorum of other voters' disks
remains, since each acknowledged write is on one of those. A seed appends its own promotion to the log. A learner that
has not started after 10 s is removed, and stopped nodes are admitted in round-robin order.

**Cost.** A skipped disk counts as one of the two tolerated disk faults: with two old disks besides, a write may remain
only in its `etcd.discarded.NUMBER/`. A learner that starts but cannot catch up delays the next node by 120 s.

**Tests.** `test_a_restart_skips_the_longest_log_if_its_database_is_damaged`,
`test_a_node_that_hears_no_admission_blocks_no_other` and `EtcdMemberTest.ALearnerSeedsANewCluster`.
