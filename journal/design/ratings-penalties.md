# Penalties for ratings that are learned during training

**Problem.** The penalties of [the third version](step-schedule.md) were fitted to generated data of low rank. Tuned LIBMF was
better on MovieLens 10M (RMSE .7718 against .7748) and on goodbooks (.7884 against .7963).

**Method.** Rank 128, one seed. Constants were chosen on a tenth held out of those two training sets, on ML-100K, a 5% sample of
MovieLens, Yahoo! R3, logarithms of Last.fm plays and 17 generated sets. Figures are percent RMSE against 0.2.0 on those, each
in an intermediate setting. No constant was changed for FilmTrust, ml-latest-small or the other generated sets.

## Why LIBMF won

No setting of the old formulas closed the gap: 300 trials on goodbooks reached .7963, where LIBMF had .7927 on the same split.
A plain SGD with biases had .7957. Its order of ratings made no difference, but **not centering the values** did: .7930. The
penalty then leaves every residual slightly positive, so each row moves towards the rows that it is paired with. That is implicit
feedback, as in SVD++. Adding a constant to the error that the factors see gave .7901 at 0.05, .7849 at 0.1 and .7971 at 0.2.

| Weight of an observation | goodbooks | ML-10M | ML-100K | Yahoo | generated |
|---|---|---|---|---|---|
| None | -0.2 | -0.1 | -0.1 | -0.6 | -0.14 |
| 0.1 | -1.1 | -0.1 | -1.0 | -1.8 | +0.18 |
| Falling with (n_u n_i)^(1/4) | -1.2 | -0.6 | -0.3 | -1.9 | +0.35 |
| **That, scaled by the measured mean score** | -1.0 | -0.6 | -0.7 | -1.6 | -0.15 |

Without any weight, the factors' mean score over the training pairs is 0.03 to 0.09 on most real sets and at most 0.004 on
generated ones. It follows from the biases, so the kernel does not measure it. Weights that fall with only one count were
worse on ML-10M. The fold-in includes the weight: 1.131 against 1.139 on Yahoo.

## Other changes

| Change | Gain |
|---|---|
| The optimal shrinkage sqrt(x^2 + t^2) - x, for a fitted curve 3 times as steep | 0.1 to 0.6 on the two large real sets; loses 0.5 to 1.3 on sparse generated ones |
| The noise corrected by degrees of freedom, for a floor | ML-100K at 80 epochs: +4.5 with a weight of 0.1, +0.3 with 0.5 |
| Bias penalties by MacKay's update, per side | Last.fm 1.2, pure noise 1.5, dominant biases 0.5; 10 items lose 1.0 |
| Weak dimensions count as weaker after 8 epochs, and the weights fall once the mean score passes 0.25 | goodbooks at 48 epochs: -0.7 to -1.2; Yahoo at 64: -1.1 to -2.3 |

## What failed

- Penalties that are constant or linear in the count, as a Gaussian prior and LIBMF have them: 0.3 to 1.5 worse on ML-10M.
- A threshold that is low for a share of the run. A run of 80 epochs fitted noise (+1.4); the discount now follows the epoch.
- Reducing all strengths in long runs. It shrinks true dimensions too: +0.3 on generated data, and +1.1 over ten nights.
- An evolution strategy over 25 constants hardly moved in 180 trials. Finite differences per set, with a trust region, did in 100.
- A square root in the weight made the kernel 3 to 8% slower on a busy machine. With the mean of the bit patterns the medians
  of 12 runs are -4% and +1% from those without any weight.

**Remaining misses.** With 10 items and 4 ratings per user, the RMSE is 2.9% above the reference (0.2.0: 0.3%), and
`--regularization 1.3` repairs it. The tall matrices that want a higher threshold and those that want a lower one could not be
told apart by their counts. About 25 constants remain.
