# A brief fault of all links left a job with one segment

Found by an independent tester (a language model). It was a regression of [an earlier fix](isolated-host-delays-restart.md), and in no release.

**Symptom.** All links between six workers failed for 50 s during ingest. The job then trained to its end with one segment.

**Cause.** Exclusions did not expire during ingest, so they accumulated until an attempt started on one worker.

**Fix.** They are extended only while at least half of the workers in service are healthy.

**Cost.** Such a job starts later, and can still start on fewer than all workers. If most workers are isolated for good, they are tried again whenever their exclusions expire.

**Test.** `WorkerRestart.AFaultOfAllLinksDuringIngestLeavesSeveralSegments`.

**Four workers.** Another tester (a language model) found that they could still be left with one segment: `AwaitArrivals` waited 10 s, but a second exclusion
lasts 20 s. It now waits up to 90 s while most workers are excluded (`WorkerRestart.AFaultOfAllLinksOfFourWorkersLeavesSeveralSegments`).
