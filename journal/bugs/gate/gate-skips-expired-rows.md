# The gate misjudged a window that had dropped most rows

Found by an independent tester (a language model).

**Symptom.** A weekly job with a window of 13 days committed a model that was 16 to 19% worse, and one with 10 days failed an equally good one.

**Cause.** To [save memory](../memory/sample-exceeds-memory.md), such a job did not read the expired rows, so the version's score was biased.

**Fix.** That rule is removed. The job [keeps a bounded share of those rows](expired-rows-exceed-memory.md).

**Test.** `test_a_window_that_drops_most_rows_is_compared_on_the_same_rows` in `tests/cluster/test_gate_fairness.py`, which failed before the fix.
