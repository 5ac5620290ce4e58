# The half-life with wrong times and inactive users

**Problem.** Release 0.3.0 measured ages from the newest row. One row dated 2038 aged all others to nothing, and the job
committed a model without any signal. On a clean log, plays older than about 150 half-lives underflowed float32, which gave their
users zero vectors.

All figures are NDCG@10 from `bench/half_life_quality.py` on a temporal split of a 30Music sample: 2.0M training pairs over
a year, each dated by its first play, and the new pairs of the next six days. Rank 64, the optimizer of 0.3.0, one seed. Inactive users have
no new pair in the last 30 days of training.

## The end of the log

| Option | Result |
|---|---|
| The clock | Not built: equal input must give an equal model |
| A high percentile of the times | Not built: it changes the weights of clean logs, by 4.5 half-lives for the 95th of 21 even months at 7d |
| The newest row before a gap | Not built: among billions of rows, wrong clocks fill every gap |
| The same, with nearly empty intervals counted as gaps (kept) | Clean logs keep their end, and the histogram merges in any order |

| Half-life | Build | Clean | Clean, inactive users | 1 row in 2038 | 1% in 2038 | 1 row 10 half-lives late | 1% that late |
|---|---|---|---|---|---|---|---|
| None | Both | .0429 | .0380 | | | | |
| 30d | 0.3.0 | .0497 | .0389 | .0042 | .0045 | .0503 | .0414 |
| | 0.4.0 | .0497 | .0388 | .0497 | .0498 | .0497 | .0490 |
| 7d | 0.3.0 | .0513 | .0379 | .0042 | .0045 | .0515 | .0327 |
| | 0.4.0 | .0518 | .0374 | .0518 | .0512 | .0519 | .0470 |
| 1d | 0.3.0 | .0450 | .0280 | .0042 | .0045 | .0447 | .0153 |
| | 0.4.0 | .0491 | .0326 | .0491 | .0459 | .0492 | .0358 |

**What remains** is the last column. Outliers in the era of the log's end share its sums, so their own weights exceed 1, up to 2^32.
The logarithm of plays limits that to under six times a single play's stored value. Capping them exactly needs a second read of
the input, or a second sum for every pair.

## Old plays

The rules were compared on the last tenth of the training rows (`--floors`), so the table above was not tuned on. A user floor scales
all of a user's pairs until the largest reaches it. A pair floor raises each pair.

| Rule | 7d | 7d, inactive | 1d | 1d, inactive |
|---|---|---|---|---|
| No half-life | .0437 | .0389 | .0437 | .0389 |
| No floor | .0465 | .0392 | .0329 | .0227 |
| User floor 2^-20 | .0468 | .0400 | .0377 | .0328 |
| User floor 2^-14 | .0465 | .0393 | .0369 | .0305 |
| User floor 2^-10 | .0464 | .0389 | .0390 | .0308 |
| User floor 2^-5 (kept) | .0472 | .0387 | .0422 | .0333 |
| User floor 1 | .0473 | .0375 | .0427 | .0337 |
| Pair floor 2^-20 | .0465 | .0391 | .0384 | .0332 |
| Pair floor 2^-10 | .0477 | .0391 | .0429 | .0351 |

The pair floor of 2^-10 is 1 to 5% better here. It was not chosen because it erases the counts and the order of all plays older than ten
half-lives, for active users too, so the option would no longer mean what it says. The guess that a floor just above underflow
would be enough was wrong: at 1d it recovers only half as much.
