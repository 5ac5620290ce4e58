# An import just after a submission exceeded the memory limit

**Found by** an independent tester (a language model).

**Symptom.** Workers peaked at 698 MiB under a limit of 500, and at 801 MiB in the test.

**Causes.**
1. The import's task was admitted while the process was small. Ingest then counted only the task's resident memory and took the rest, and the task kept growing.
2. A task frees each block of rows as it copies it into the shard. Beside a job, those blocks stayed in the huge page cache, so the shard was resident twice.
3. The other tasks of a failed import kept running beside the job that had waited for it.

**Fix.** Ingest counts the reservations of tasks, and a task's admission counts ingest's allocations that are not yet resident. The copied blocks return to the operating system.
The end of a transfer cancels its tasks on all workers with the new task kind `CANCEL`, and an import checks for that before each batch of rows.

**Failed attempt.** With the first change alone, a hung task of a failed import kept its reservation, and the next job failed although it fit.

**Cost.** Ingest counts a running task twice, as reserved and as resident. So a job may take a second attempt after a transfer beside which it would just have fit.

**Limit.** The resident memory of a task that hangs in a read stays in use until the read returns or the worker restarts. A job that needs that memory is refused.

**Tests.** `test_an_import_during_an_ingest_stays_within_the_limit`, `test_hung_tasks_of_a_failed_import_reserve_no_memory`, `MemoryAdmissionTest.*` and `ShardBuilderTest.*`.
