# A pausing host kept a publication from ending

**Found by** an independent tester (a language model).

**Symptom.** A host with two workers paused for 9 s of every 12. The leader resigned at each pause, and each new leader started the publication again. No release had this bug.

**Cause.** [The leader resigned over silent workers](../metadata/leader-without-workers.md) with no evidence that another meta node would reach them.

**Fix.** The other meta nodes probe each worker that the leader has not heard for half of the failure timeout, 32 at a time, and report the responses in their heartbeats.
The leader resigns only over workers that have answered those probes for 1 s. A leader that lacks sessions with most meta nodes cannot ask, and assumes that they reach every worker.

**Cost.** Each follower sends up to 320 small packets per second while workers are absent.

**Tests.** `PausingWorkers.CauseNoResignation`.
