# A larger validation fraction failed healthy jobs

**Found by** an independent tester (a language model). On the two real data sets, 5 of 6 such jobs failed, with an error that showed neither score.

**Cause.** The [scaled record](bug-gate-other-fraction.md) had no allowance for noise.

**Fix.** With unchanged hyperparameters it has one, which includes the noise of the popularity baselines. All 6 jobs commit. The error shows both scores.

**A wrong guess** was that every job can have the allowance. A model of too low a rank, 12% worse, measured 9% and passed, while a healthy one measured 11%.

**Open.** A healthy job that changes both the fraction and a hyperparameter can still fail. It then runs once without `--max-regression`.

**Cost.** The job that changes the fraction detects only large damage to its data.

**Test.** `AScaledRecordHasAnAllowanceForNoise` in `tests/unit/coordinator/quality_gate_test.cc`; for the open part, `test_another_fraction_and_rank_commit_an_equal_model` in `tests/cluster/test_gate_fairness.py`.
