# A window of 7 days failed healthy nights

**Found by** an independent tester (a language model). On Last.fm with random days, 2 of 8 gated nights with `--refit` failed.

**Cause.** Once a regression exceeded [the refit's advantage](gate-sliding-window.md), if only by noise, all of it counted.

**Fix.** With unchanged hyperparameters, the advantage is subtracted before the limit and the noise apply; the recorded metric then decides. All 8 nights commit.
Changed hyperparameters keep the strict rule: a model that was 8% worse measured 7.6%, and a healthy one 14%, so the scores alone cannot separate them.

**Cost.** Damaged data within that allowance is caught only by the recorded metric. An option that returns to its default counts as unchanged.

**Open.** An equally good model of another rank can fail; see `tests/cluster/test_gate_open_cases.py`.

**Test.** `TheFurtherDayOfARefittedVersionExplainsOnlyASmallRegression` in `tests/unit/coordinator/quality_gate_test.cc`.
