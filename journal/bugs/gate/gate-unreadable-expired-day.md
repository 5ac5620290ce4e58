# A file before the window failed a gated job

**Found by** an independent tester (a language model).

**Symptom.** With `--max-regression`, a deleted, empty or truncated file before `--since` failed that job and every later one.

**Cause.** The [fix for sliding windows](gate-sliding-window.md) passed on every error of the expired days.

**Fix.** After any such error, the job uses no expired pair, so the recorded metric decides. Using the readable files alone would
have kept part of the bias.

**Cost.** A transient error there also gives the weaker comparison.

**Test.** `test_a_damaged_expired_file_makes_the_recorded_metric_decide` in `tests/cluster/test_gate_fairness.py`.
