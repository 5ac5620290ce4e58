# Validation and the gate exceeded the memory limit

**Found by** an independent tester (a language model), with three triggers.

| Trigger | Peak / limit, MiB | Cause | Fix |
|---|---|---|---|
| Only the active users have validation rows | 689 / 440 | A sampled user was taken to have the mean pair count of all users | The sample ends at 4M actual pairs, and the estimate reserves them |
| A gated job shortens its window from 89 to 7 days | 540 / 300 | Expired pairs had no bound and no estimate | The sample holds at most 2M, or none |
| The version has rank 1024, and the job 64 | 780 / 400 | The estimate lacked the copies of the version's sampled rows | It counts them |

**Cost.** Samples of very active users are smaller, but have at least 2,048 users. Without expired pairs, the [recorded metric decides](../gate/gate-deleted-days.md).
The estimate of a gated job at rank 128 rises by about 20 MiB per replica, plus its share of up to 90 MiB of pairs. The third job is now refused at that limit.

**Test.** `tests/cluster/test_validation_memory.py`.
