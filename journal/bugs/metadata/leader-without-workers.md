# A leader that could not reach the workers stayed

**Found by** independent testers (language models). The promises listed a part of it as a limit.

**Symptom.** Reads, publications and jobs failed although four meta nodes reached every worker.

**Cause.** Only a running job made the leader resign, and only over workers that had had a session in its term.

**Fix.** `ResignationPolicy` runs in every term and counts the registered workers. The leader resigns if most have been silent for 2 s, or two for 5 s. A stored record names the leaders that
have tried. After three different ones (two, for two workers), or eight resignations, the workers count as failed and the leader stays, so a job without workers still ends.

Two things went wrong on the way. Each election restarted the job's wait for an unreachable segment, so the record also holds the start of the outage. And a dead worker looked silent for a moment whenever
the router closed its stream, so a refusal is now remembered for 5 s.

**Cost.** At first, one or two elections whenever several workers really fell silent. [Probes](../publishing/pausing-host-restarts-publication.md) ended that.

**Tests.** `IsolatedLeader.*` in the simulator and `test_an_idle_leader_without_workers_resigns`.
