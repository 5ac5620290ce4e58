# Three slow meta disks block the cluster

Found by an independent tester (a language model). With each sync delayed by 1.5 s on three of five meta nodes, no job is
accepted. Nothing is lost. One slow disk [on the raft leader](slow-raft-leader.md) slows every write.

**Cause.** A member answers no raft message during a sync. So the raft leader logs `stepped down to follower since quorum is not active` after etcd's
election timeout of 0.5 s. A vote needs a sync too, and arrives after its candidate has given up: the raft term rose every 1.5 s without a winner.

**Attempts,** one run each:

| etcd's election timeout | Result under the fault |
|---|---|
| 5 s on all members | A submission failed after 15 s. Without the fault, replacing a killed raft leader took 6 s |
| 8 s on all members | etcd kept its leader, and a write took 2.6 s. The coordinator's lease of 2 s then ended five terms, until it had doubled. The first request succeeded after 68 s |
| 8 s on one member, so that the others still replace a leader quickly | No request succeeded in 66 s |

A fix needs a long timeout in etcd. One setting governs both the quorum check and the detection of a dead leader, so a fixed one makes every failure of
the raft leader outlast the workers' lease of 3 s. etcd reads it only at its start, so adapting it means stopping all five running members for a restart
round. If one of the failing disks then dies, an outage that would have ended by itself needs a forced recovery. Neither was adopted, since both harm
the cases with at most two failed nodes.

**Fix.** `election_timeout_ms` leaves the choice to the operator. It scales every timeout that waits for etcd: the attempts above failed because the
coordinator's lease and the request timeouts had stayed. A killed leader's successor answered after 1.0 to 1.1 s at 500, and 9.9 to 10.1 s at 5000 (three runs each).

With all five nodes' syncs delayed by 1.7 s, a write took 5 s, and no submission succeeded: the client abandoned each request after 5 s. Doubling that timeout when it expired let
a small job commit in 91 s, but a submission could still exceed the command's 15 s. So `cluster.json` now has the setting too, and scales both timeouts.
After the leader was killed, its successor's term settled after 80 s, of which 55 s were its sequential reads and writes (one run).

**Test.** `test_three_slow_meta_disks_work_with_a_longer_election_timeout` commits a job in one term at 5000, with three nodes' syncs delayed by 1.5 s.
