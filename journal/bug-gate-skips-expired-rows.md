# The gate misjudged a window that had dropped most rows

Found by an independent tester (a language model).

**Symptom.** A weekly job with a window of 13 days committed a model that was 16 to 19% worse, and one with 10 days failed an equally good one.

**Cause.** To [save memory](bug-sample-exceeds-memory.md), such a job did not read the expired rows, so the version's score was biased.

**Fix.** That rule is removed. A job that shortens its window to save
memory may have to run once without the gate.

**Test.** `test_a_window_that_drops_most_rows_is_compared_on_the_same_rows` in `tests/cluster/test_gate_fairness.py`, which failed before the fix.

**Open.** A second tester measured 270 MiB at a limit of 200 before the refusal, for a job that needs 115 without the expired rows. Only the sampled users'
expired rows should be kept. `test_a_gated_job_needs_no_memory_for_expired_rows` is expected to fail.
