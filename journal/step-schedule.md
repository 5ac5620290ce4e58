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

**Remaining misses.** lfm, whose variance is mostly in the biases, is 3.2% above the reference. The
training error underestimates the noise when rows have few ratings, which weakens the penalty. With only
20 users and 40k items, the default gives 0.330 against 0.234 (0.272 at a rate of 0.5); the transposed
matrix gives 0.238.

On the test split of ml-latest-small, the defaults give an RMSE of 0.833 to 0.834 (three seeds; tuned
Surprise SVD: 0.842).
On `synthetic:ratings=30000000`, which took no part in tuning (noise 0.5), the validation RMSE is 0.597
after 2 epochs, 0.569 after 3 and 0.553 after the default 7.
