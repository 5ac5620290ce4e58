# A restored backup ran a cancelled job

Found by an independent tester (a language model).

**Symptom.** A backup held a running job, which was then cancelled. After a restore, the job committed and was published.

**Cause.** The counters that the workers compare rose when a request was accepted or a version was committed, but not when a request failed. So the
backup looked current.

**Fix.** Two more counters rise whenever a job or a transfer ends.

**Test.** `test_a_restored_backup_does_not_run_a_cancelled_job` in `tests/cluster/test_catalog_identity.py`, which failed before.
