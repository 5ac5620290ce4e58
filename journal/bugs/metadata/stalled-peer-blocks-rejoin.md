# A stalled meta node kept another from rejoining

Found by the test suite. While one member's syncs were stalled, a restarted meta node was admitted as a learner again and again, and its etcd exited
with status 0. An independent tester (a language model) got the same result by breaking that member's link to the raft leader.

**Cause.** An etcd without a log asks its peers for the member list in URL order, and takes its own id from the first answer
(`GetClusterFromRemotePeers` and `ValidateClusterAndAssignIDs` in 3.4.16). A stalled member still answers, with the node's former, removed id. The peer
cannot be left out of `--initial-cluster`, which must have as many members as the answer.

**Fix.** The admission carries the ids of the cluster and the new member, and the supervisor writes an empty raft log with them. etcd then asks no peer. It is in the
state of a member that has crashed just after joining, and learns the raft leader's URL from that leader's first request.

**Cost.** The raft leader must be able to connect to the learner's peer port, also if it sends no snapshot.

**Test.** `test_a_node_rejoins_while_its_first_peer_is_stalled`. The module's tests pass on etcd 3.4 and 3.5.
