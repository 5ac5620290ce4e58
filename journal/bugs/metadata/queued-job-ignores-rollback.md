# A job that waited for a top-k publication ignored a rollback

Found by an independent tester (a language model).

**Symptom.** The job was still `queued` after the rollback, but took the bad version as its warm start and baseline.

**Cause.** The [wait for the publication](../memory/top-k-overlaps-ingest.md) had moved behind the selection of both.

**Fix.** A job that has not started waits before it selects them.

**Test.** `test_a_job_that_waits_for_a_top_k_starts_from_a_rollback` in `tests/cluster/test_published_top_k.py`, which failed before the fix.
