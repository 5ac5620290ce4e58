# One worker in a crash loop blocked ingest, or used up the attempts

**Found by** an independent tester (a language model).

**Symptom.** An ingest of 3 s never ended and had no waiting reason. A worker that crashed while it loaded stored segments failed a resumed job within 15 s, after 100 attempts.
On 1,000 starved workers, 100 attempts took 170 s.

**Cause.** The backoff and the budget for silences were per process, so each new process got the same slot or segment, and was awaited again. Attempts followed each other at once.

**Fix.** [Both are per worker, and attempts back off](../../design/faulty-machines.md). A slot waits only for a worker without a session. The tester's two jobs now commit, after 8 s and in attempt 4.

**Cost.** After its second crash in a job, a worker's cached days come from their copy or from the input. A job resumes up to 32 s after an outage that has ended many attempts.

**Tests.** In `tests/simulation/faulty_machine_test.cc`: `IngestContinuesWithoutAWorkerInACrashLoop`, `OtherWorkersLoadTheSegmentsOfOneThatCrashesWhileItLoads`,
`ASlotThatKeepsRestartingIsAStall` and `AnOutageThatEndsEveryAttemptDoesNotExhaustThem`.
