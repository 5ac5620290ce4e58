# Deleting a day before the window failed a running job

**Found by** a developer (a language model), by reading the code. Retention deleted a partition before `--since` while a job with `--max-regression` trained.
When the job then lost its segments, it failed with "the input has changed".

**Cause.** The input's fingerprint and content digest covered the [expired days](gate-sliding-window.md), although the model does not depend on them.

**Fix.** Both cover only the window. Within one ingest, the workers must still agree on the expired splits and rows, or the gate would take some of the expired pairs
for all. A difference there restarts ingest instead of failing the job.

**Cost.** After such a deletion, the [recorded metric decides](gate-deleted-days.md).

**Test.** `test_a_job_ingests_again_after_its_expired_day_is_deleted` in `tests/cluster/test_gate_fairness.py`, and `ReportsAConflictIfOnlyExpiredRowsAreGone` in `tests/unit/ingest/replacement_test.cc`.

An independent tester (a language model) found a second trigger: a gated job of 0.4.0 failed at the upgrade, since its fingerprint lacked the expired days.
That case commits after the fix.
