# The gate compared NDCG across validation fractions

**Found by** an independent tester (a language model). A larger fraction let a worse model pass, and a smaller one refused an equal model on every night.

**Cause.** The recorded metric decides exactly when the fractions differ, and NDCG grows with the held-out share.

**Fix.** The record is scaled by the ratio of the two jobs' popularity baselines. That is rough, so a model with [other hyperparameters](gate-raised-fraction.md) gets no allowance for noise, and a failure says that
the version cannot be compared. A version that has no record and wins on rows that it may have trained on now fails the job too, instead of skipping the check.

**Cost.** A change of the validation options can need one job without `--max-regression`.

**Test.** `test_a_larger_fraction_does_not_hide_a_regression` in `tests/cluster/test_gate_fairness.py`.
