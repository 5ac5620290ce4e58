# Design of the model

A model is a function of the seed, the training options and the multiset of ratings. Its bits do not
depend on the threads, the workers, failures or the instruction set. `tests/support/serial_trainer.h`
and the headers that it includes are the same definition in scalar code, and the tests compare every SIMD
target with it.

Below, p and q are a user's and an item's factors, b is a bias, and n is a row's number of training
ratings. N, U and I count the ratings, users and items.

## Objectives

**Ratings.** Values are normalized to mean 0 and deviation 1, so the defaults hold on any scale. Outliers are
clipped first, with a warning: up to 5% of the training values on either side, if they lie beyond a gap of 10 times
the range of the others, scattered ones left out, and their users or items do not predict them
([journal](outliers.md)). A job whose values are all equal fails unless it names its objective.

    L = sum over ratings ((r - b_u - b_i - p.q)^2 - 2 c p.q) + sum over rows (m sum_k lambda_k p_k^2 + lambda_b b^2)
    m = sqrt(n) for a user, and sqrt(n) + 0.15 n / sqrt(N / I + 100) for an item

With a [half-life](../../docs/input.md#half-life), each error in a step is multiplied by its rating's weight, scaled so that each user's have a mean square of 1.

The penalties are learned from each epoch for the next ([journal](ratings-penalties.md)):

| Weight | Principle |
|---|---|
| The noise | The training error, corrected for the model's degrees of freedom |
| lambda_k | For an empty dimension, the largest singular value of the noise, times `--regularization`. It falls as the dimension grows, by the optimal shrinkage of singular values. A rank that is too high therefore costs time but little quality |
| lambda_b | For each side, the variance of the noise over that of the biases |
| c | Users tend to rate what they like, so a pair's presence is evidence of a high score. c follows the mean of p.q over the training pairs, which is 0 if pairs are missing at random, and falls with (n_u n_i)^(1/4) |

**Plays** use the loss of implicit ALS, without biases or sampled negatives.

    L = sum over plays w ((1 - p.q)^2 - p.(mean q of all plays) / n_u) + alpha sum over all pairs a_u (p.q)^2 + sum over rows lambda m |p|^2
    w = sqrt(log(1 + plays)) / its mean     a_u = sqrt(n_u) / its mean
    alpha = 11 (sum over items n^2) / (N U)
    m = sqrt(n) for a user, and sqrt(n) + (0.2 to 0.4) n / (mean sqrt(n_u)) for an item

A dislike has the target 0 in place of 1, and the w of its magnitude. [journal/design/signals.md](signals.md) measures what it gains.
For the item of a typical play, all pairs together thus weigh 11 times its plays. lambda is a threshold on the
singular values of w / sqrt(m_u m_i), where those of noise end near 2. The second term of an item's m keeps a hit from
taking a dimension for its own plays. From the third epoch on, the n in an item's m is its sum of w^2 / mean w^2.
The term with the mean q gives each user half a play of the average item, so a user with few plays leans towards popular items.

A user with few plays consists mostly of those items' own rows. The fewer plays a typical user has, the more of that self term is
cancelled when an item is solved, so an unfiltered log needs no other options ([journal](sparse-users.md)).

An epoch of plays **solves one side** and only reads the other: the items, then the users, and so on, so that the last
epoch solves the users. In the eigenbasis of the other side's Gramian, the sum over all pairs is an exact penalty per
dimension. One pass over a row's plays then comes close to its least-squares solution, whatever the grid size
([journal](plays-optimizer.md)).

Between epochs of ratings, the rows change to a basis in which the Gramians of both sides are diagonal, which separates
strong dimensions from weak ones. No change of basis changes a score. On a
side with 262,144 rows or more, the Gramian samples the rows with fewer than 1,024 ratings.

## Defaults

| Option | Ratings | Plays |
|---|---|---|
| `--epochs` after a [core start](#core-start) | 3 | 2 |
| `--epochs` from random rows | 13 / (N / 1M)^(1/4), from 5 to 20: 13 at 1M ratings, 5 from 23M | That plus 1.6, rounded down to an even number: 14 at 1M plays, 6 from 17M. 8 from 4B, where 6 do not converge. But [5](short-schedule.md) from 17M with 100,000 items |
| `--epochs` with `--warm-start` | a third of the above | As above; 3 with `--initialization previous` |
| `--learning-rate` | 2 | 1, the maximum |
| `--regularization` | 1 | About 0.7; up to 1.5 with few plays per user or few items |

For ratings, each row has its own step: the learning rate divided by the root of its summed squared gradient norms
(AdaGrad). The rate decays over the planned number of epochs, so a run of 5 epochs is not the start of
a run of 10. It rises as the training error falls, [up to a bound](../bugs/model/low-noise-instability.md).

For plays, the learning rate is the share of a row that an epoch replaces. The first two epochs of a cold start replace
all of it, and from the seventh on the rate is divided by 2, 3, 4 and so on. lambda rises from 30% to its full value in
the fifth epoch. From random rows, plays need at least 5 epochs; fewer than 4 can rank worse than popularity.

The change of basis
takes up to 3 s per epoch at rank 1024, and 0.4 s at rank 512, on one core.
`src/model/objectives/` has the formulas.

## Core start

The first epochs from random rows only find out what the dimensions mean, and a small part of the data is enough for that. The **head**
is the 32,768 items with the most ratings. The **core** is the head's ratings by a sample of the users: about 250,000 users of 62 ratings each.
With `--initialization core`, two passes precede the epochs:

1. The core is trained from random rows as a dataset of its own, for 7 epochs. For plays these have 1.5 times the regularization.
2. All users take the eighth epoch, on their ratings of head items. Each stripe has its own copy of the head.

Plays then solve all items and all users in turn, at the full lambda; an odd `--epochs` ends with the items. Ratings keep the head's
rows and run the second half of their schedule.

It is the default from 200M training pairs and 48 per user, if the head has a third of them and 97% of the items' sum of n^2.
With flatter popularity or sparser users it can lose several percent ([journal](core-start.md)).

## Order of updates

1. In sub-epoch t, stripe w trains block (w, (w - t) mod d). A block is in (item, user) order.
2. For ratings, a block is cut into windows of 32 ratings. All errors of a window are computed first. Then each
   rating updates its user, and each item takes the summed gradient of its ratings.
3. Once an item has 1,024 ratings in a block at the end of a window, its other ratings there form
   mini-batches of 32,768. Threads share them in chunks of 512, whose gradients are added in order.
4. For plays, a solved row x starts at (1 - rate) times its factors. Each play in turn, with the other row y and the diagonal
   penalty M, adds M^-1 y v (1 - x.y) / (1 + v y.M^-1 y), where v = rate w. Users take these steps in integers, on item rows of at most 7 bits per factor ([journal](plays-kernel.md)).
   An item takes its plays of a block in one step with an exact line search, or in several if they are over 32 and over a 32nd of its n ([journal](item-kernel.md)).

A row holds 16-bit fixed-point factors, padded to a multiple of 32, and 16 bytes of scale, bias and step
state: 272 bytes at rank 128. Each row has its own range, a power of two:

| | Range | Step |
|---|---|---|
| User, for ratings | Set before each epoch: at least 4, and at least 1.4 times the norm. Factors saturate there | In integers. A decay below 1/32 is applied as 1/32 or 0, with the same mean |
| User, for plays | Just above the largest norm so far in the epoch, and above its norm at the end | In integers |
| Item, while an epoch of plays solves it | At least twice its largest whitened factor | In integers, or in single precision for over 16 plays |
| Other rows | Just above the norm, set after each step | In single precision, then rounded |

Dot products of ratings are exact integer sums. Floating-point code uses fused multiply-adds and a fixed reduction
tree, and sums over stripes are in fixed point. CPUs without FMA give the same bits, more slowly.

## Compact item rows

With `--item-precision compact`, the default from 300,000 items and 1,000 users, an item's factors are also rounded to
multiples of a spacing. This happens at the start of an epoch and after each of the item's steps, on one
machine as on many. For ratings:

    spacing = the largest power of two up to 0.12 noise / sqrt(max(n, 16)), from 1 to 2,048 quanta

`noise` is the root of the previous epoch's training loss, so clean data and well-known items keep more
bits. The rounding is dithered by a hash of the row's step state, which makes it unbiased. Rows keep
their size in memory and in shards, but [travel](ring-design.md#rotation) in about 125 bytes for
generated ratings, instead of 272. RMSE rises by 0.01% on generated ratings and by up to
0.2% on a set with rank 64 and little noise. On one
machine, where bytes are free, an epoch is 3 to 12% slower ([journal](compact-rows.md)).

For plays, a solved item's spacing is up to 0.65 of its typical step, times the fourth root of (a typical play's n / the item's n), up to 4.
It travels in a [Rice code](item-kernel.md#bytes). A user epoch does not round the stored items, but reads
[copies with 1 to 3 bits per factor](plays-kernel.md), of about 36 bytes. On the [real sets](../../docs/model.md#real-plays), NDCG
falls by at most 0.7%. Among only the MovieLens items with under 200 plays, recall falls by 2 to 6%; `--item-precision full`
avoids that.

## Validation

| Objective | Metric | How it is measured |
|---|---|---|
| Ratings | `rmse` | In each block just after it is trained, so it lags the epoch's end. The last epoch's figure is exact, from one more pass. |
| Plays | `ndcg_at_10`, `recall_at_20` | After each epoch, by ranking all items except the training items for 512 to 2,048 users. The last epoch, and every epoch with early stopping, ranks up to 32,768, so its figure is more precise than the earlier ones. `popularity` has the same figures for ranking by rating count. |

Early stopping ends a job after the given number of epochs without a better RMSE or NDCG, and keeps
the model of the best epoch. Every epoch's RMSE is then exact, and only a best epoch can be a checkpoint.

Without `--refit`, validation never changes the rows. `training_loss` is the mean squared error on
the training ratings before each update, weighted by w for plays. For plays it omits the unobserved
pairs and comes from partly solved rows, so it need not fall in every epoch.

A model that is worse than predicting the mean, or than ranking by popularity, is committed with a warning.

## Warm start

A warm start needs the same rank and objective. Its model is rotated to be as close as possible to the initial one, so their
embeddings can be compared. A version and its exported directory give the same result.

**Plays** with `--initialization previous` keep only the initial items, and solve the users, the items and the users
([journal](warm-nights.md)). With few items or sparse users they train as in a cold start.

**Ratings** continue from the initial rows, matched by id, with steps as small as late in a full run. New ids start from
random rows, and a new mean or scale of the values costs nothing.

Before it continues from both sides, a job measures how much error the initial factors remove from its own pairs, relative to their own last epoch.
From 90% it keeps them whole. Below that it keeps only `warm_start_share` (in `model.json`) of each row and trains longer, and from 40%
down it starts cold, with a warning. So does a job whose initial model had a clearly different `--regularization` or far fewer steps.

The tenth of ten nightly warm starts, each with 1% more rows, against a cold start on the same rows. Times are of training, on 3 or 4
threads of a very busy machine. New items are those that the first night lacked.

| Warm / cold | RMSE | RMSE of new items | Epochs | Seconds |
|---|---|---|---|---|
| MovieLens 10M by time | .7610 / .7612 | .7457 / .7459 | 2 / 7 | 0.71 / 1.63 |
| goodbooks | .7883 / .7863 | .7674 / .7667 | 3 / 8 | 0.73 / 1.25 |
| MovieLens 1M | .8368 / .8309 | .8621 / .8505 | 4 / 13 | 0.22 / 0.82 |
| ml-latest-small | .8204 / .8203 | .7651 / .7540 | 7 / 20 | 0.21 / 0.45 |

    .env/bin/python bench/nightly_quality.py build/release/dsgd ratings SPLIT...

## Quality on generated data

Held-out results of `dsgd train` with default options and one seed, on generated data. The defaults were tuned on many of these sets.

| Data | Default | Reference |
|---|---|---|
| 33 sets of 9k to 2M ratings, RMSE against the reference | -6.8% to +0.8%, and two above | Tuned serial SGD |
| 13 sets of 90k to 2M plays, NDCG@10 against the reference | +5.0% to -1.1%, and two below | Tuned ALS |
| `synthetic:ratings=20000000`, RMSE | 0.556 in 6 epochs | 0.553, the true rank and 25 epochs |
| `synthetic:ratings=100000000`, RMSE | 0.559 in 5 epochs | 0.553, the same |
| Synthetic plays, 20M, NDCG@10 | 0.100 in 6 epochs | 0.099, ALS; 0.062, popularity |
| Synthetic plays, 100M | 0.094 in 6 epochs | 0.085, ALS with two settings; 0.052, popularity |
| Synthetic plays, 400M | 0.085 in 6 epochs | 0.044, popularity |

This command generates the 46 sets and prints a line for each, in under a minute on 4 cores:

    .env/bin/python bench/default_quality.py build/release/dsgd

The synthetic noise of 0.5 is not reachable, because a user's row is estimated from few ratings.
`journal/design/step-schedule.md` and `journal/design/plays-objective.md` describe the references.

Defaults are weakest on these data:

- Two generated sets of plays with a few clusters and no other structure are below tuned ALS: by 11% with 100 users, and
  by 4% with 20 users who play every item.
- With 4 to 11 plays per user, two further sets are 3 to 8% below it ([journal](sparse-users.md)).
- Two generated sets of ratings are above the reference: by 2.9% with 10 items, and by 1.7% with 5 users.
- Large data with about 20 ratings per user gains 1% in RMSE from three times the epochs.
