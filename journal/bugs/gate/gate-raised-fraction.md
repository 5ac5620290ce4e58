# A larger validation fraction failed healthy jobs

**Found by** an independent tester (a language model). On the two real data sets, 5 of 6 such jobs failed, with an error that showed neither score.

**Cause.** The [scaled record](gate-other-fraction.md) had no allowance for noise.

**Fix.** With unchanged hyperparameters it has one, which includes the noise of the popularity baselines. All 6 jobs commit. The error shows both scores.

**A wrong guess** was that every job can have the allowance. A model of too low a rank, 12% worse, measured 9% and passed, while a healthy one measured 11%.

**Open.** A healthy job that changes both the fraction and a hyperparameter can still fail. It then runs once without `--max-regression`.

The scores cannot decide that case. A refitted version has trained on every row, so only its record is fair, and that is from another sample. The table has the measured
regression for all 96 combinations of 8 seeds and two different fractions of .02, .04, .1 and .2. Recall@20 hardly depends on the fraction, and was tried in place of the scaled NDCG.

| Data, ranks | True loss of NDCG | Scaled NDCG | Recall@20 | Recall@20, scaled by popularity's |
|---|---|---|---|---|
| The test's log, 16 to 17 | 0% | -55 to 36% | -23 to 17% | -27 to 24% |
| The same, 16 to 3 | 13% | -47 to 45% | -14 to 32% | -16 to 34% |
| Last.fm 2k, 32 to 33 | 0% | -22 to 18% | -16 to 13% | -11 to 9% |
| The same, 32 to 8 | 17% | 0 to 29% | 2 to 29% | 7 to 26% |
| ml-latest-small, 32 to 33 | 0% | -37 to 28% | -19 to 15% | -22 to 17% |
| The same, 32 to 4 | 22% | -9 to 44% | 7 to 38% | 0 to 43% |

The ranges of equal and worse models overlap for each estimate. At a limit of 5%, recall still fails a quarter of the equal models, against about a third now.
On a generated log of 6,000 users it failed 9 of 96 against 33. That would lower the rate of false alarms without ending them, so it was not adopted.
Only training the version's options again on the job's split could decide, at twice the cost. The job fails instead, and says that the models cannot be compared fairly.

**Cost.** The job that changes the fraction detects only large damage to its data.

**Test.** `AScaledRecordHasAnAllowanceForNoise` in `tests/unit/coordinator/quality_gate_test.cc`; for the open part, `test_another_fraction_and_rank_commit_an_equal_model` in `tests/cluster/test_gate_fairness.py`.
