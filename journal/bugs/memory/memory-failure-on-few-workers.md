# A job that fits failed with "not enough memory"

**Found by** an independent tester (a language model).

**Symptom.** Workers started late, were cut off from the leader for 2 s, or crashed during ingest. The job failed for good, and so did every queued job.

**Cause.** An attempt started on whichever workers answered, and its memory error was final.

**Fix.** The expected workers are the registered ones that are not draining. A memory error is final only if the attempt had all of them. Otherwise the job stores the number that was too
few and waits for more, for up to 5 minutes, with a `waiting_reason`. It also waits if the cluster has grown since the job started, as at a first start. Workers that were set aside as slow
or unreliable are taken back. A job that has lacked most workers waits 10 s for the rest, counted from the moment at which it could start.

**Cost.** A job that is too large fails 5 minutes later while a registered worker is dead. Workers that the cluster has never seen cannot be expected.

**Tests.** `WorkerShortage.*` in `tests/simulation/worker_shortage_test.cc`. Their first version had 8 workers and passed without the fix: each reserves room for 5 of 8 segments, so the job also fitted on two.
