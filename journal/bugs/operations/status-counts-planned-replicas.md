# The probes and the status counted replicas that did not exist

**Found by** an independent tester (a language model). In a job with deferred repairs a restarted worker was ready after 1 s, so a paced restart and one crash repeated every epoch.
While a job awaited a dead worker, `under_replicated` was 0 and `replicas` 3, and the stalled job had no `waiting_reason`.

**Cause.** All four came from the placement planner's view, in which a deferred repair is no work and an awaited worker is healthy.

**Fix.** `ListReplicaHealth` is the view of what exists, and gives the counts. A new worker is ready once no segment has fewer replicas than the healthy workers could hold.
The replacement of a leaving worker is never deferred, so a paced restart with SIGTERM does not wait for the commit. A job that awaits a worker says so,
and one that has stalled for 10 s has a `waiting_reason` even if no cause is known.

**Cost.** After a crash late in a job, or if memory holds fewer replicas, a new worker is ready only at the commit. A planned exit late in a job delays a pass by one join.
Ending the deferral whenever a worker awaits readiness was rejected: every supervisor restarts a crashed worker, so no repair would be deferred.

**Cost.** On slow links, the handover of the segments can delay an exit by more than 40 s.

**Tests.** In `tests/simulation/repair_cost_test.cc`: `ARestartedWorkerIsReadyOnlyAfterTheCommitIfTheRepairIsDeferred`, `TheReplacementOfALeavingWorkerIsNotDeferred` and `AnAwaitedWorkerCountsAsNoReplica`.
