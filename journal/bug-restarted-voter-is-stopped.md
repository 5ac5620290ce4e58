# A voter that is cut off since a restart is stopped (open)

Found by an independent tester (a language model). All meta nodes restarted while the link between two of them was broken, and one of the two became the raft
leader. When it and another node crashed 135 s later, the three healthy nodes had no leader.

**Cause.** The [supervisor keeps a cut-off voter](bug-broken-link-stops-voter.md) only if it answers `status`. A restarted etcd votes at once, but answers
only after it has reached a raft leader. So it is stopped after 120 s.

**Why it is open.** Without an answer, the supervisor cannot distinguish this voter from a member that hangs at its start, which must be replaced. A fix needs
another liveness probe. None was tried.

**Test.** `test_a_voter_that_is_cut_off_since_a_restart_keeps_running`, which is expected to fail. It cuts the voter off from all its etcd peers, so that the
result does not depend on which of them is the raft leader.
