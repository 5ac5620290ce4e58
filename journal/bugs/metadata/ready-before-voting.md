# `health --ready` succeeded before a meta node voted

Found by an independent tester (a language model). A rolling restart paced by the probe, as the manual advises, lost
etcd's quorum. With empty data directories it lost the catalog.

**Cause.** The probe tested only the node's session with the leader.

**Fix.** On a meta node it also requires an etcd member that votes, which is the condition for `live` in `cluster
status`.

**Cost.** Each step of a rolling restart waits for the rejoin.

**Tests.** `test_rolling_restart_paced_by_the_readiness_probe`.
