# A forced recovery started from a stale disk

Found by an independent tester (a language model). A committed version was lost although a running node had it: when the
forced node started 8 s before the others, when a node was slow to read its disk, and when a node had once been a seed
whose etcd never ran.

**Cause.** A forced round accepted any number of disks, and a node that was still inspecting its disk counted as absent.
A seed wrote its generation before etcd ran, while a forced round kept the old generation, so the stale disk ranked
first later.

**Fix.** A forced round needs a quorum of inspected disks and every node that sends reports. A round that may omit a
newer log always creates a new generation, and a seed writes it only after etcd has run. A seed also stores the position
of its original log, so a round notices if the old generation continued without it; comparing the current positions is
not enough, since each start raises the seed's raft term. A seed without a quorum of voters' disks writes
`catalog/rollback_pending` first.

**Cost.** Every forced recovery with an absent node rebuilds the cluster from one member, which takes two more copies of
the database before it serves. It waits for the operator while a running node cannot read its disk.

**Tests.** The `test_forced_recovery_*` tests in `test_meta_forced_recovery.py`, `PlanRestartTest` and
`EtcdMemberTest.OnlyASeedWithoutAQuorumOfDisksRecordsARollback`.
