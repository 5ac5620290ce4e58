# Open: late workers fail a warm-started or gated job

Found by an independent tester (a language model).

**Symptom.** After a power cut, three of six workers were 210 s late. The job ingested again and failed, with no waiting reason before that. With a delay of 150 s,
it lost two healthy workers after 60 s and continued from an ingest on one.

**Cause.** An ingest waits 2 minutes for a version's shard, even while workers are missing. The workers that wait for it counted as blocked.

**Fix.** The status now gives the reason and the timeout, and no worker is excluded during the wait. The failure after 2 minutes is open.
A timeout of 5 minutes, as for other missing workers, would exceed the simulator's bound on
the time to a final state when the shard is lost for good, since each queued job waits again.
That timeout was tried only while workers are missing: simulator seed 2593 exceeded the bound, so it was reverted.

**Tests.** `BlockedWorker.WorkersThatWaitForAMissingShardAreNotExcluded`, and `AttemptControllerTest.AnIngestWaitsForTheWorkersWithItsWarmStart`, whose last check is expected to fail.
