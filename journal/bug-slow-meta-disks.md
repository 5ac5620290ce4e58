# Three slow meta disks block the cluster (open)

Found by an independent tester (a language model). With each sync delayed by 1.5 s on three of five meta nodes, no job is
accepted. Nothing is lost, and two slow disks do no harm.

**Cause.** A member answers no raft message during a sync, so no raft leader keeps a quorum for etcd's election timeout of
0.5 s. The coordinator's timeouts of 1 and 2 s assume fast writes too.

**Attempt.** With an election timeout of 5 s, a submission under the same fault still failed after 15 s, and replacing a killed
raft leader without the fault took 6 s (one run each). A fix would have to scale both sets of timeouts with the measured sync
time, and etcd reads its own only at its start. That was not built.

**Test.** `test_three_meta_nodes_with_slow_syncs_accept_a_write` is expected to fail.
