# Steps and regularization for ratings

**Problem.** The time to a given RMSE is epochs times the time per epoch, and one default must come
within 2% of a tuned serial SGD on data of any shape.

**Method.** RMSE on a validation split, rank 128, one seed. The reference is plain shuffled SGD with
biases: the best of 8 settings, each stopped at its best
epoch out of 80. Synthetic sets have a planted signal and Zipf popularity. The defaults were tuned on these same
sets, mostly by an evolution strategy, so the last two rows are optimistic.

| set | ratings | users x items | true rank | noise |
|---|---|---|---|---|
| ml (ml-latest-small) | 69k | 610 x 9k | | |
| lfm (logarithms of Last.fm plays) | 63k | 1.9k x 15k | | |
| weak | 240k | 5k x 3k | 10, weak | 0.9 |
| small | 85k | 2k x 1k | 5 | 0.3 |
| warble | 2.2M | 45k x 7k | 16 | 0.5 |
| clean | 860k | 8k x 3k | 8 | 0.1 |
| noisy | 1.1M | 15k x 4k | 32, decaying | 0.8 |
| wide | 840k | 3k x 40k | 10 | 0.4 |
| dense | 1.6M | 5k x 2k | 40 | 0.3 |
| sparse | 880k | 60k x 15k | 5 | 0.5 |

| | ml | lfm | weak | small | warble | clean | noisy | wide | dense | sparse |
|---|---|---|---|---|---|---|---|---|---|---|
| Reference | .850 | .836 | .960 | .370 | .623 | .111 | .868 | .593 | .339 | .686 |
| Its epochs | 30 | 44 | 14 | 40 | 71 | 46 | 64 | 80 | 41 | 56 |
| AdaGrad, rate 0.3, one penalty, 8 epochs | .851 | | | .484 | .670 | .164 | .877 | .632 | .495 | .719 |
| Rate 0.5 | .856 | | | .426 | .651 | .140 | .885 | .618 | .391 | .712 |
| Penalty per dimension, half the base penalty | .886 | | | .375 | .634 | .115 | .874 | .585 | .369 | .673 |
| Tuned, 6 epochs | .863 | .869 | 1.043 | .363 | .621 | .112 | .876 | .574 | .342 | .666 |
| **With the median as a floor**, 6 epochs | .860 | .870 | .966 | .361 | .624 | .111 | .880 | .575 | .344 | .668 |
| **The same, default epochs** (10 to 16) | .855 | .863 | .960 | .357 | .619 | .110 | .878 | .568 | .339 | .660 |

**What worked.**

- A penalty of sqrt(n) times a power of the training error. The largest singular value of the noise
  grows the same way, so one constant fits all densities and noise levels.
- A penalty per dimension, in the basis that diagonalizes the Gramians. Most of the error of plain SGD
  came from noise fitted by the 100 or more dimensions that the signal does not need. With these held
  down, a rate five times higher is usable, and 6 epochs match 40 to 80 of the reference. It costs
  0.5 us per row and epoch.

**What failed.**

- Judging a dimension against the strongest ones alone. With a weak signal the spectrum is flat, every
  dimension counted as strong, and the model fitted noise (weak: 1.043). The median fixed that.
- Equal Gramians on a matrix of 3M users and 24 items diverged: the item rows became long, and the
  users' steps overshot. `GetSideImbalance` limits the ratio of the row lengths.
- The same penalty for every aspect ratio. On 80k x 100 and 100 x 60k matrices the training error
  collapsed and took the penalty with it: 0.498 and 0.502, against 0.479 and 0.474 for the reference.
  A penalty that grows with the imbalance gives 0.475 and 0.479.
- One setting for short and long runs: at 20 epochs, the setting for 6 gave 0.893 on noisy.

## Second version: an absolute threshold

**Problem.** On new sets, the penalties above missed the 2% target 7 times out of 22, once by 38%. They
judged a dimension against the strongest and the median one, so 50 true dimensions out of 128 looked
like noise, while with dominant biases the noise looked like signal.

**Method.** Rank 128, a 10% test split, one seed. The reference is shuffled SGD with biases at rank 128:
the best of 5 settings, each at its best epoch out of 80, judged on the test split. Figures are percent
above it. The last four sets took no part in choosing constants.

| set | ratings | users x items | character | before | after |
|---|---|---|---|---|---|
| bias | 191k | 6k x 8k | biases 0.9, signal 0.15, noise 0.5 | +4.1 | -0.1 |
| lfm | 90k | 1.9k x 17k | logarithms of Last.fm plays | +3.4 | +0.6 |
| ml | 81k | 610 x 9k | training split of ml-latest-small | +0.5 | +0.6 |
| stars | 623k | 10k x 3k | rank 20, clipped integers | +2.5 | -0.8 |
| high rank | 906k | 4k x 2k | rank 50 | +37.7 | -8.1 |
| clean | 414k | 5k x 2k | noise 0.1, values times 20 | -8.1 | -10.5 |
| noisy | 363k | 8k x 3k | signal 0.3, noise 1 | +0.1 | -0.1 |
| sparse | 397k | 50k x 20k | rank 4 | -7.8 | -9.9 |
| random bots | 494k | 8k x 4k | values divided by 5 | -3.3 | -2.6 |
| regions | 507k | 12k x 4k | 8 regions | -1.6 | -3.0 |
| wide | 581k | 1.5k x 30k | | -7.4 | -7.3 |
| tiny | 9k | 300 x 200 | | -1.2 | -4.6 |
| 20 users | 540k | 20 x 40k | | +14.8 | -3.8 |
| 50 items | 464k | 30k x 50 | | -3.3 | -3.5 |
| 50 items, sparse | 451k | 100k x 50 | | +3.0 | +2.4 |
| 200 items, sparse | 469k | 60k x 200 | | -2.3 | -3.0 |
| 200 users, sparse | 423k | 200 x 80k | | +1.2 | +0.6 |
| dense | 532k | 1k x 800 | rank 15, decaying | +1.6 | 0.0 |
| constant bots | 428k | 6k x 6k | clipped integers | -2.3 | -2.1 |
| many regions | 604k | 20k x 10k | 20 regions, rank 16 | +4.8 | -2.0 |
| small stars | 88k | 943 x 1.7k | | +1.2 | -0.5 |
| small wide | 125k | 500 x 10k | | -3.9 | -2.7 |

**What worked.**

- The penalty of an empty dimension is the largest singular value of the noise, t, and that of a
  dimension of strength x is about t^2 / (t + x). Untuned, with a faster decay of the rate and of the
  first bias steps, this gave -0.1 on bias, +0.5 on lfm, +0.8 on high rank and +4.8 on 20 users.
- Equal Gramians up to 100 items per user instead of 16: 20 users went from +5.9 to -2.7.
- A penalty proportional to an item's count, because the noise of a hit item alone exceeds t. On 20M
  synthetic ratings with 5 epochs, the RMSE went from 0.5612 to 0.5569. Five epochs now match the
  previous six at 100M (0.5581 and 0.5587); the true rank and 25 epochs give 0.5525.
- A lower t for tall matrices whose rows have few ratings: +8.7 to +2.4 on "50 items, sparse".

**What failed.**

- Moving the old constants. A regularization of 0.8 gave -5.0 on high rank and +10.8 on bias; 1.6 gave
  +82 and +1.8.
- A penalty that falls four times faster with x. Noise dimensions then sustain themselves: 0.564 after
  5 epochs and 0.578 after 15, on 20M ratings.
- A higher noise estimate for all sparse data: sparse went from -6.7 to +1.0, and nothing gained.
- A lower t for all tall matrices: 20 users rose to +6.4.
- Fold-in with the penalty of the strong dimensions, which is now too small for a user with few ratings.

**Remaining miss.** "50 items, sparse". A regularization of 0.7 gave +0.9 before t was lowered.
With 20 ratings per user (100M ratings, rank 64), the 5 default epochs give 0.650, 15 give 0.639, and
the first version gave 0.644 in 6.

## Third version: when the training error is not the noise

**Problem.** The 22 sets above were not kept. `bench/default_quality.py` now generates similar ones and
11 more, against a stronger reference: a coordinate search over the rate and the regularization, each
at its best epoch out of 80, on the test split. It found six misses. The regenerated "50 items, sparse"
was not one of them (+0.3), but "10-items", with 4 ratings per user, shows the same weakness.

**Method.** Percent above the reference, rank 128, one seed, on a shared machine. Every set took part in
choosing constants. The last seven of the benchmark's ratings sets before "generated" were added after
a first round of tuning, and three of them missed, so further new shapes may miss too.

| set | character | before | after |
|---|---|---|---|
| noise-free | rank 5, noise 0.01 | +66.8 | +2.3 |
| low-noise-decaying | rank 40 with strengths 1/k, noise 0.03 | +84.4 | +0.3 |
| 10-items | 40k users | +8.6 | +0.3 |
| 5-users | 40k items | +4.0 | +1.8 |
| 200k-bot | one user rates all 200k items at random | +3.5 | +0.4 |
| 20-users | +2.9 before heavy users' steps were bounded | +0.2 | +0.6 |
| 50-items-sparse | | +0.3 | -1.0 |
| ml-latest-small | | +0.5 | +0.1 |
| clean | noise 0.1 | -6.2 | -1.2 |
| many-bots | 100 bots make half of the ratings | -5.5 | -0.9 |

The last two rows are the cost. No other set lost more than 0.7. At 20M and 100M ratings the RMSE is
unchanged (0.5566 and 0.5582).

**What worked.** Each figure is an RMSE and changes one thing in an intermediate setting, mostly at rank 64.

- A lower bound on the noise of 2.2 (U + I) / N, up to 0.55. On 10-items the training loss fell to 0.01
  and took the penalties with it: .703 to .677.
- Adding 50 to the mean item count in the hit items' penalty. The bot's items had lowered that mean to
  4: +3.9% to -1.1%.
- A strength that counts for less after the seventh epoch: .668 to .655 on 20-users with a third of it.
- Below a noise of 0.3, steps up to 3 times larger (.088 to .069 on low-noise-decaying) and a threshold
  that falls with the noise to the power 1.5 (.076 to .058).
- A lower bound on the threshold, so that the empty dimensions of noise-free data stay empty: .0232 with
  0.02, and .0197 with 0.05.
- Equal Gramians up to 1,000 items per user instead of 100: .649 to .623 on 5-users.

**What failed.**

- A lower weight of the strength in all epochs. Short runs need the fast growth: 0.5564 to 0.5579 at 20M,
  and 0.648 to 0.653 with 20 ratings per user.
- A lower bound of 0.2 on the empty dimensions' noise. It fixes noise-free, but suppresses weak true
  dimensions: .087 to .105 on low-noise-decaying.
- Steps 3 times larger in a run of 6 epochs: 0.085 against 0.079 on 20M ratings with noise 0.01. The
  factor is now limited to a fifth of the epochs.

## Chains of warm starts

The larger steps and the lower threshold for low noise made a chain of warm starts fit noise. RMSE on 3M generated
ratings with noise 0.1, after the cold start (0.1338) and 12 warm starts on the same input, one seed:

| Left out of a warm start | After 1 | After 12 |
|---|---|---|
| Nothing (5M ratings, from 0.1349) | 0.1395 | 0.1437 |
| The boost of the rate | 0.1321 | 0.1399 |
| That, and the floor of the noise in the rate | 0.1300 | 0.1358 |
| The boost, and the lower threshold | 0.1315 | 0.1297 |
| **All three** | 0.1296 | 0.1274 |

Plays still overfit along a chain on unchanged input: NDCG@10 on 5M generated plays fell from 0.187 to 0.172 in 12
warm starts.
