# After workers were given up once, the next night's job failed for lack of memory

Found by an independent tester, a language model.

**Symptom.** With `initial_worker_count` 8, a job was submitted 25 s before seven of the workers started. The first night waited for them. Once those workers had been removed, the same night failed in 3 s.

**Cause.** Any removal, including the expiry an hour after a scale-down, set the expected count to 0 for good.

**Fix.** A removal says nothing about the workers that start next, so the configured count always applies. Only job ids still use the removal, so that a smaller cluster keeps short ids.

| Rejected option | Reason |
|---|---|
| Expect the count again when no worker is left | A group that keeps one machine by day would still fail |
| Lower the count only for a drained worker | An autoscaler's hook drains too |

**Cost.** After workers are retired for good, a job that is too large fails 5 minutes later, until the operator lowers the count.

**Tests.** `test_a_job_waits_for_the_initial_worker_count_after_workers_were_removed`. `test_a_job_does_not_wait_for_a_removed_worker` asserted the opposite, and now lowers the count first.
