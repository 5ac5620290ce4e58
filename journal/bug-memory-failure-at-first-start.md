# Open: a job fails for lack of memory at a cluster's first start

**Found by** the developer (a language model) of [the fix for missing workers](bug-memory-failure-on-few-workers.md).

**Symptom.** A job that is submitted after some workers have joined for the first time, and before the others, can fail with "not enough memory".

**Cause.** The leader expects only workers that have registered. The meta nodes' configuration does not list the workers.

**Fix.** None yet. A wait after every memory error would delay each job that is really too large. Submit once `cluster status` lists every worker.

**Tests.** `test_a_job_waits_for_workers_that_have_never_started`, which is expected to fail.
