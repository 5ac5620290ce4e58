# A voter that was cut off since a restart was stopped

Found by an independent tester (a language model). All meta nodes restarted while the link between two of them was broken, and one of the two became the raft
leader. When it and another node crashed 135 s later, the three healthy nodes had no leader.

**Cause.** The [supervisor kept a cut-off voter](broken-link-stops-voter.md) only if it answered `status`. A restarted or bootstrapped etcd votes at once,
but serves clients only after it has reached a raft leader. So it was stopped after 120 s.

**Fix.** Until the first answer, the supervisor reads `/members` on the member's peer port, which etcd serves as soon as raft runs. A member that lists
itself as a voter is kept, under the same condition as one that answers `status`. A learner is still stopped, and so is a hung process, for which the
request times out. The first version stopped the member after any error, but a fault that rejects its peers' connections rejects the probe too.

**Cost.** A member that serves its peer port but never finishes its start stays `joining` until its node is restarted.

**Tests.** `test_a_voter_that_is_cut_off_since_a_restart_keeps_running` and `test_a_member_that_hangs_at_its_restart_is_replaced`.
