# A refit failed with "sum to -nan" on very old ratings

**Found by** an independent tester (a language model). Release 0.6.0 has it too.

**Cause.** With `--half-life` and `--refit`, held-out rows set the scale of a pair and of a user. Training rows that are over 1,075 half-lives older underflowed to 0, so a pair's mean was 0 / 0. By reading, so were a user's relative weights, although no result showed it.

**Fix.** Only training rows set the scales of the ratings that are trained before the refit, as for plays. Scales cancel, so other results can change only by rounding.

**Test.** `test_a_refit_accepts_ratings_whose_decay_underflows`.
