# A rejoin overwrote the only copy from before a recovery

Found by a reviewer (a language model), from reading. One rolling restart after a recovery from the wrong disk deleted
the last directories with the lost writes.

**Cause.** Every replaced directory had the name `etcd.discarded`.

**Fix.** A directory that is replaced by another generation becomes `etcd.discarded.GENERATION`, which dsgd never
deletes.

**Cost.** One directory per node and recovery, until the operator deletes it.

**Tests.** `EtcdDirectoryTest.KeepsTheLastDirectoryOfAnEarlierGeneration` and
`test_forced_recovery_waits_for_three_nodes_and_absent_ones_rejoin`.
