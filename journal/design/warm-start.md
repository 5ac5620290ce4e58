# Warm starts that are never clearly worse than cold ones

**Problem.** Release 0.2.0 gave every initial model a third of the epochs with small steps. From a model of a 1% sample, 30M
plays reached NDCG@10 0.037 (cold 0.099). Collapsed factors stayed at 0, and ratings times 10 diverged.

**Decision.** Rows carry over in normalized units, and the job keeps a measured share of them
(six ratios, replaced below). A share of 0 gives the bits of a cold start, so the worst case is known.

Rank 64, one seed, with the final optimizers. Each cell is the held-out metric and the epochs.

| Initial model | 3M generated ratings, RMSE | 3M generated plays, NDCG@10 | Yelp 2018, NDCG@10 |
|---|---|---|---|
| None | .5542, 9 | .1227, 10 | .0414, 12 |
| 1% sample, `--regularization` 100 or 3, or 1 epoch | as none | as none | as none |
| 50% sample | .5544, 8 | .1245, 9 | .0422, 11 |
| 90% sample | .5552, 3 | .1252, 4 | .0420, 5 |
| Values times 10, or plus 10 | .5547, 3 | .1263, 4 | .0421, 4 |
| Users renumbered | .5542, 10 | .1227, 11 | .0414, 13 |
| 30% of the items renumbered | .5544, 9 | .1265, 4 | .0418, 4 |
| 10% of the items renumbered | .5596, 3 | .1267, 4 | .0420, 4 |

The last row is the worst: 1% for ratings.

**What failed.**

- The ratio of explained variance without the cube. The rows adapt within the first epoch, so with 30% of the items
  renumbered it stayed above 0.9, and the earlier plays optimizer lost 7%.
- The square root of the regularization ratio: a model with 1.2 instead of 0.65 kept a share of 0.67 and lost 8% on Yelp.
- Checking the loss of rows that were already blended. Their loss is high by construction, so every such job started again.
- Calling ratings collapsed only below a strength of 0.003. A model of shuffled item ids has 0.08 to 0.11, and a warm start from it reached
  RMSE 0.816 (cold 0.546). Real data with hardly any structure beyond its biases now starts cold too.
- Scoring the initial model before the first epoch was not built: it needs a rotation, on every night.

## Ten nights of ratings

`bench/nightly_quality.py` describes the nights. Percent above a cold start after the tenth, on the sets that were used for tuning
([penalties](ratings-penalties.md)):

| | goodbooks | Yahoo | generated | ML-100K |
|---|---|---|---|---|
| Accumulators of 0.5 n, a cold start's threshold | +0.8 | +1.3 | +1.3 | +1.2 |
| Accumulators of 6 n | +3.9 | +3.4 | +1.4 | +1.3 |
| That, and the threshold of a long run | +1.0 | +1.7 | +0.5 | +1.5 |
| That, and all strengths times 0.4 | 0.0 | -0.6 | +1.1 | 0.0 |
| **Only weak strengths reduced** (accumulators of 4 n) | +0.4 | -0.3 | +0.5 | +0.3 |

A chain is a long run, and needs that run's penalties. The first row looks good only because its large steps raised the loss,
and most nights started again. Twice the step for new rows alone changed their RMSE by under 0.3%, in both directions.

## Sliding windows of plays

**Problem.** On a generated log of 150,000 users whose tastes drift, with a window of 8 days, the tenth warm start of release 0.3.0 had
NDCG@10 .0589 on the next day, and a cold start .0668.

**Cause.** It is not the drift. A chain of warm starts is one long run at the full rate, and the minimum of the loss ranks worse than an
early iterate: a long cold start loses as much. A float32 prototype on a third of that log, on the sixth night:

| | NDCG@10 |
|---|---|
| Cold, 4 / 6 / 12 epochs | .0950 / .0940 / .0947 |
| Cold, 24 epochs at the full rate | .0910 |
| Warm, 2 / 4 epochs | .0896 / .0908 |
| Warm, with noise of 1 / 4 times each row's norm | .0910 / .0841 |
| Warm, with 0.4 times the regularization | .0932 |

Adding a trace of the old users to the random rows of a cold start lost 1.5 to 3.8% by the fourth night, and up to 4% on 30Music.

**Decision** (since replaced for most inputs by [warm nights](warm-nights.md)). Plays train cold and are then rotated. The tenth night has the cold start's .0668, and its recall@100 of .372 on new
items (0.3.0: .350). A large job has a core start and two epochs either way; a small one now takes three times the epochs. The median
cosine of an item between two nights falls from 0.99 to 0.96 on that log; the prototype had 0.82 on the smaller one.

The rotation needs the product of the old and the new item matrices. Keeping the old rows would put them into snapshots and checkpoints.
A count sketch of 512 rows ([since replaced](../bugs/model/warm-start-rotation.md)) travels in the schedule instead, and also replaces the accumulated basis for ratings.

## One measurement of the initial model

Each stripe holds its home column, so the blocks on the diagonal can be scored without a rotation. That replaces four of the six ratios, and
the restart after a wasted first epoch. Percent above a cold start's RMSE, and the share (`bench/warm_start_quality.py`, before a last change to
the allowance for sampling error):

| Initial model | 2M generated | ml-latest-small | goodbooks |
|---|---|---|---|
| 1% sample, or all users permuted | cold | cold | cold |
| 20% sample | +0.3, 0.38 | cold | cold |
| 50% sample | +1.0, 0.91 | 0.0, 0.29 | +0.6, 0.46 |
| 90% sample | +0.3, 1 | +0.2, 1 | +0.1, 1 |
| 30% of the items permuted | +0.3, 0.08 | -0.1, 0.41 | +0.2, 0.33 |
| 10% of the items permuted | +0.6, 0.85 | 0.0, 0.97 | +0.2, 0.90 |
| 2 epochs | +2.3, 1 | +1.7, 1 | +1.4, 1 |
| A tenth of the learning rate | +5.5, 1 | +1.8, 1 | +3.2, 1 |

The last two rows are what no measurement of fit can find: such a model fits the new data as well as its own. So a model of clearly other options
is still discarded by its metadata.

## Outliers

One rating of 9999 among 1M raised the deviation tenfold. A refusal would also hit heavy tails: the largest value of a Pareto
tail with exponent 1 is ten times the second in one input out of ten. Clipping makes such a false positive harmless. Bins by
exponent find the gap in the pass that already summed the values, and their integer sums need no order.
