# A broken link stopped a healthy voter

Found by an independent tester (a language model). The link between the raft leader and one follower was broken for over 120 s. When that leader and one other
node then crashed, the three healthy nodes had no leader.

**Cause.** The supervisor stopped any member that had known no raft leader for 120 s while the others had one. Its replacement could not catch up over the
same link, and a learner does not vote.

**Fix.** A voter that answers keeps running while a quorum of its generation has a leader. A removed member exits by itself. Learners, hung members and
those of another generation are still stopped.

**Cost.** The node stays `joining` until the link is repaired or the raft leader changes, as before.

**Test.** `test_a_voter_that_is_cut_off_from_the_raft_leader_elects_its_successor`.
