# Seed 3431 reports a restart after one failure (not a bug of the product)

Found by the simulator.

**Symptom.** Of the seeds 0 to 9999, only 3431 failed, with `training restarts after 1 failures, with 2 replicas expected`.

**Cause.** Its log shows two failures among two workers. The link from worker-0 to worker-1 broke, and the coordinator excluded worker-1. Then
worker-0 crashed, 50 ms after the repair had started. The checker attributes both faults to worker-0, and counts one.

**Fix.** None. The checker still miscounts this history.

**Test.** None.
