# A meta directory that was restored on another node never recovered

Found by an independent tester (a language model). A forced recovery from it gave no leader.

**Cause.** The seed kept the peer URL of the directory's original node, so no learner could join.

**Fix.** A seed sets its peer URL before it commits its directory. A directory also records its node. On another node it may seed
a new cluster, but never restarts as a member. It does not count towards the quorum of disks, since it may be a duplicate.

**Cost.** With three such directories, the nodes wait for a forced recovery.

**Test.** `test_forced_recovery_from_a_directory_that_was_moved_to_another_node`.
