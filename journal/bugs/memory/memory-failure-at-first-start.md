# A job failed for lack of memory at a cluster's first start

**Found by** the developer (a language model) of [the fix for missing workers](memory-failure-on-few-workers.md).

**Symptom.** A job that was submitted after some workers had joined for the first time, and before the others, failed with "not enough memory".

**Cause.** The leader expected only workers that had registered. The meta nodes' configuration said nothing about the workers.

**Fix.** `node.json` has `initial_worker_count`, and the leader expects that many, [also after removals](../operations/second-scale-up-fails-job.md). A wait after every memory error
was rejected, since it would delay each job that is really too large.

**Cost.** While a configured worker has never started, a job that is too large fails 5 minutes later. `cluster init` cannot count the workers of a shared configuration, so their operator sets the field.

**Tests.** `test_a_job_waits_for_workers_that_have_never_started` and `test_a_job_does_not_wait_for_a_removed_worker_that_is_no_longer_configured`.
