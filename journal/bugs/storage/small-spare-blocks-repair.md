# A spare with little memory kept a lost replica from being rebuilt

Found by an independent tester (a language model).

**Symptom.** A worker with a limit of 200 MiB joined a job on three larger ones. After one of those restarted, a segment had two replicas for the 48 s observed,
while the restarted worker was idle.

**Cause.** `FillRing` and `SpreadRingOverHosts` gave a ring position to a spare whatever its replica capacity, and `ComputeTargets` uses only the ring.

**Fix.** Spares take positions in the order of their capacity, and a node without room for all replicas of its position yields it to a spare with more.
Only spares with room for all are used to spread the ring over hosts and racks. The smallest worker no longer limits the load of the others.
Leaving small spares out altogether would lose the replicas that they can hold when no other worker is free.

**Cost.** Replicas may be copied twice: to the small spare, and then to the restarted worker.

**Tests.** `WorkerRestart.AReplicaIsRebuiltWithASmallSpare` and `AttemptControllerTest.ASpareOfAnotherHostNeedsMemoryToTakeARingPosition`.
