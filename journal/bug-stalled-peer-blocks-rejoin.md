# A stalled meta node can keep another from rejoining (open)

Found by the test suite.

**Symptom.** While one member's syncs were stalled, a restarted meta node was admitted as a learner again and again, and its etcd exited with status
0.

**Cause.** A joining etcd asks its peers for the member list in URL order. The bug shows only if the stalled member is first. Its list is stale, so
the learner most likely takes its former, removed id; etcd logs nothing at the configured level.

**Fix.** None yet. The test of a compacted revision had chosen the order by chance, and now has the stalled member last.

**Test.** `test_a_node_rejoins_while_its_first_peer_is_stalled` is expected to fail.
