# A leader whose clock was ahead failed all jobs

Found by an independent tester, a language model.

**Symptom.** A meta node whose clock was 3 hours ahead failed every unfinished job with `--deadline 7200` as soon as it led.

**Cause.** `JobQueue::EnforceDeadlines` subtracts the time of submission, by an earlier leader's clock, from the current leader's time. So do the phase timers, the expiry of dead workers and the age of an outage.
The times of commits order a handover and feed the alert for a missed night.

**Fix.** All of them read `ClusterClock`, the median of the meta nodes' clocks. Each meta node probes the others twice a second, and keeps its own time while that is within 2 s of the median. Otherwise it logs a warning.
Storing each job's elapsed time was rejected: the deadline would stop without a leader, and the other uses would remain. Workers compare their wall clocks only with their own files' times and the input's.

**Limits.** A node cannot outvote its own clock before two others have answered it, so one or two meta nodes have no protection.

**Cost.** Sixteen small packets a second from each of five meta nodes, and their acknowledgements.

**Tests.** `ClusterClockTest` and `test_a_leader_whose_clock_is_ahead_fails_no_job`.
