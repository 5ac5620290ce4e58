# Late workers fail a warm-started or gated job

Found by an independent tester (a language model).

**Symptom.** After a power cut, three of six workers were 210 s late. The job ingested again and failed, with no waiting reason before that. With a delay of 150 s,
it lost two healthy workers after 60 s and continued from an ingest on one.

**Cause.** An ingest waits 2 minutes for a version's shard, even while workers are missing. The workers that wait for it counted as blocked.

**Fix.** The status gives the reason, no worker is excluded during the wait, and [the job waits for the dead workers](../../design/dead-workers.md#the-holders-of-a-jobs-version).

**Tests.** `LateHolder.*`, `BlockedWorker.WorkersThatWaitForAMissingShardAreNotExcluded` and `AttemptControllerTest.AnIngestWaitsForTheWorkersWithItsWarmStart`.
