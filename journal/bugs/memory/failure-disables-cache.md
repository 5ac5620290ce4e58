# One crash or outage turned the cache of partitions off for a week

**Found by** three testers (language models), in four forms. None gave a message.

| Symptom | Cause | Fix |
|---|---|---|
| After a crash in ingest, or an outage of two of six workers, every night read all days | A worker whose recorded rows had not fit declined to record for a week, although it had run two slots, or the cluster had been smaller | `RecordingPolicy` is deleted. The job's own state has the most workers on which the cache did not fit, and an attempt on more workers uses it again |
| Jobs on unchanged files reused 0, 17, 0 and 17 partitions | The plan let a snapshot grow to half of the memory, and the worker loaded only a third | `CachePlanner::PlanCache` decides both. It grows to half, by the largest snapshot, and is loaded up to two thirds |
| A model reused 2 days instead of 9 | Each worker guessed by labels which snapshot to load, and chose another model's | Workers offer the headers of all snapshots, and load the one that the plan chooses by its rows |
| The night after a lost disk dropped days from intact snapshots | A partly cached partition was charged to all workers | It is charged to the users who lack it |

A memory error now counts as the cache's only while the worker holds recorded rows, and only if a sample of the input says that the job fits without them. `cache_miss_reason` in the job's status says why input was read.

**Not built: dropping the cache within the attempt.** Recorded rows cannot be compacted before the totals are known, so the shuffle must start again. A new attempt does just that. A restart of all slots
in one attempt would repeat the same work, and only hide it from the counter.

**Cost.** A job whose rows crowd one worker, such as with a guest id that has most of them, now loses a part of an ingest every night instead of once a week.

**Tests.** `CachePlannerTest.*`, `CachedNightTest.AnotherModelOfTheSameInputDoesNotHideTheCachedDays` and `test_a_job_whose_rows_crowd_one_worker_ingests_again_without_the_cache`.
