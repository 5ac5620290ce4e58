# Open: a spare with little memory keeps a lost replica from being rebuilt

Found by an independent tester (a language model).

**Symptom.** A worker with a limit of 200 MiB joined a job on three larger ones. After one of those restarted, a segment had two replicas for the 48 s observed,
while the restarted worker was idle.

**Cause.** `FillRing` and `SpreadRingOverHosts` give a ring position to a spare whatever its replica capacity, and `ComputeTargets` uses only the ring.

**Fix.** Open. The ring needs to prefer spares by capacity. Leaving small spares out would lose the replicas that they can hold when no other worker is free.

**Test.** `WorkerRestart.AReplicaIsRebuiltWithASmallSpare` in `tests/simulation/worker_restart_test.cc`, which is expected to fail.
