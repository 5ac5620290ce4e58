# Workers were `drained` with the last stored copies of a segment

Found by an independent tester (a language model). It was a gap in [an earlier fix](draining-workers-segments-ignored.md).

**Symptom.** A job's input was deleted, and six of eight workers stopped. Three of them were drained, returned first, showed `drained` and were removed.
The job failed after 5 minutes, although the other three had returned.

**Cause.** `IsWorkerInUse` counted only the placement, which includes draining workers only once every segment is available.

**Fix.** Every worker is in use from the end of an attempt that has a dataset until the next one has loaded its segments or begun to ingest.

**Cost.** In that time no drain ends, even of a node without segments. The job's timeouts for missing workers bound the wait, and cancelling the job ends it.

**Test.** `test_a_drain_waits_while_a_job_lacks_stored_segments`.
