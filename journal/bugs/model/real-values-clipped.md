# Real values were clipped as outliers

**Found by** independent testers (language models). 1% of 20s among 1s and 2s were clipped to 2. Before the release, so was -100 in half of the rows,
beside zeros and 1% of ones. Both jobs committed with a warning.

**Cause.** A distant value counted as a code if nothing predicted it, or [if it was negative](frequent-codes.md). Neither is evidence: the second
input has the same distribution as 1% of clicks with -999 for the missing half.

**Fix.** Only the value itself identifies a code: 98, 99, 998, 999 and so on, of either sign. Any other distant values of 5 or more users that used to be clipped
now fail the job, and the error names `--outliers`. On 20 samples of Last.fm 2k and ml-latest-small, with raw and logarithmic values, no digest changed and no job failed.

**Cost.** Inputs with other codes or with corrupt values need `--outliers clip`. The second input, which 0.4.0 trained unchanged, needs `--outliers keep`.
So does a rare real value of exactly 99 that nothing predicts.

**Test.** `test_rare_real_values_are_not_clipped` in `tests/cluster/test_large_damage.py`.
