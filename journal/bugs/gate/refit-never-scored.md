# The gate never scored the model that a refit commits

**Found by** a review of the gate. New users on the held-out day are not validated, so rows of theirs that took every dimension of the refit passed all checks.

**Cause.** Every check read the model from before the refit.

**Fix.** One more pass scores the refitted rows on the same held-out pairs, and the check `refit` fails if they are worse than the validated ones. New items count as zeros
in that ranking, since their pairs are not validated and a new hit would displace the others. In 54 jobs, the digest and the reported metric were the same as without the pass.

**Limit.** The refitted model has trained on those pairs. On clean nights of 30Music, MovieLens and a generated log, that raised NDCG@10 by 37% or more (34 jobs) and lowered the RMSE by 17% or more (20 jobs).
So the check has no false alarms there, but finds only a large loss. A refit that overfits passes: the test's damaged ratings fail at ranks 4 and 8, and pass at 16.
[One training](../../design/single-training.md) removes that limit for large jobs of plays.

**Cost.** The pass ranks up to 32,768 users. `dsgd train --refit` of generated plays at rank 128, alternating on 6 CPUs of a busy machine:

| | Seconds | CPU seconds | Peak MiB |
|---|---|---|---|
| 20M, release 0.5.0 | 3.0, 3.0, 2.8 | 14.0, 14.2, 13.1 | 513 to 583 |
| Before | 3.3, 3.1, 3.0 | 15.1, 14.5, 14.0 | 550 to 564 |
| After | 3.7, 3.4, 3.8 | 16.6, 15.2, 16.9 | 630 to 672 |
| 100M, release 0.5.0 | 11.6, 10.3, 10.7 | 61.5, 54.8, 58.0 | 1,355 to 1,386 |
| Before | 12.3, 9.8, 10.2 | 65.6, 52.1, 55.5 | 1,368 to 1,388 |
| After | 12.2, 10.7, 12.0 | 64.4, 56.9, 64.6 | 1,435 to 1,468 |

The memory estimates are unchanged, at 558 and 1,845 MiB, so the smaller job now exceeds its estimate by up to 20%. Why a second ranking raises the peak was not examined. A smaller sample of users would be enough for this check.

**Test.** `tests/cluster/test_gate_refit.py`.

**Memory.** `dsgd train` of 20M plays on six threads now peaks at 588 to 690 MiB instead of 552 to 586, against an estimate of 558. With `MALLOC_ARENA_MAX=1` it
peaks at 459 MiB, so the excess is free memory in the threads' arenas. A `malloc_trim` before each pass of the refit did not lower it (596 to 644 MiB), and was removed.
