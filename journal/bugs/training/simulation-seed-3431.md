# Seed 3431 reported a restart after one failure (not a bug of the product)

Found by the simulator.

**Symptom.** Of the seeds 0 to 9999, only 3431 failed, with `training restarts after 1 failures, with 2 replicas expected`.

**Cause.** Its log shows two failures among two workers. Worker-0 was isolated from the other workers, which here is one link, and the coordinator excluded its other end. Then
worker-0 crashed, 50 ms after the repair had started. The checker attributed both faults to worker-0, and counted one. Nothing can show which end of a single link is faulty.

**Fix.** The check of a restart also counts the other end of a worker's only link, if that end has lost its replicas during the fault. A first version counted every such
isolation as a separate failure, which a reviewer found too loose.

**Test.** `Simulation.TheOnlyLinkOfAWorkerAndItsCrashAreTwoFailures`.
