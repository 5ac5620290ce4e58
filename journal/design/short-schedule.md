# A cold start of plays in five epochs

**Problem.** A large job trained 6 or 8 epochs from random users, on every night. At the target an item epoch takes 44 s and a user epoch 18 to 33 s. [Warm starts](warm-nights.md) that save epochs have not met
their bar: over 14 nights, a mean NDCG@10 of 0.99 of a cold start's, 0.95 for each market, light users and new items, a new market in three nights, and comparable embeddings.

**Decision.** From 17M pairs and 100,000 items, a job solves the users from random items, and then each side twice. That halves the item epochs of the largest jobs. The schedule has no state,
so a night is a rotated cold start as before, and a new market is learned on its first night.

## Why eight epochs still improved

1. The first item epoch, from random users, gives little more than random items. Starting from those saves it.
2. A user is a sum of its items' rows, so a solved item contains its own previous row with a weight of about 1. It contains its taste's mean with a weight of 5 to 10, but the mean of random rows is
   small: one over the root of the taste's effective number of items. Each pair of epochs gains that factor of 5 to 10 against the item's own row, and a longer tail needs more pairs.
   [Cancelling the own row](sparse-users.md), which sparse users already needed, gains as much at once. This is an estimate that fits the measurements below, not a measured rate.
3. Users of random items shrink as the catalog grows. Their penalty on all pairs was 0.1 of the items' regularization at 95M pairs, and 0.03 with a long tail. So they are scaled, at first to 0.3.

**Later change.** The figures below are with unequal norms of the random items, which [lost markets without hits](../bugs/model/five-epochs-lose-markets.md). The norms are now equal, and the scale is 0.2.

## What each part gains

From a float32 copy of the optimizer at rank 128, one seed, as ratios to 6 or 8 cold epochs. Two cold seeds differ by up to 1% (2% with the long tail), and by up to 4% in a market (8%). All these logs were used for tuning.
"Long tail" is an event log of 2.5M users in four markets, with a catalog of 20M of which the items with under 15 pairs are dropped. "Drift" has 600,000 users with changing styles.

| | Events, 95M pairs | Long tail, 120M | `spectrum`, 37M | `clusters`, 37M | Drift, 23M |
|---|---|---|---|---|---|
| The old `--epochs 5` | .97 | | | | |
| **All parts**, cancelling 0.7 | 1.058 | 1.026 | 1.022 | 1.026 | 1.076 |
| No cancelling | 1.011 | .924 | .974 | .965 | 1.079 |
| Cancelling 1.0 (the default is 0.8) | | 1.044 | .999 | 1.006 | 1.050 |
| The full alpha in the last item epoch, not 0.7 | 1.008 | .999 | 1.044 | 1.026 | 1.054 |
| Random items of equal norms, not count^(1/8) | | 1.010 | 1.010 | 1.014 | 1.079 |
| Users scaled to 0.6 | | 1.004 | 1.023 | 1.007 | 1.069 |

Dropping the ramp of the regularization gained 1%, and 0.7 times the last item epoch's regularization 0 to 2% on five small logs. With unscaled users and equal norms, the worst market at 463M pairs had .86 instead of .95.
Drift's new items have 1.16, of an NDCG of .034. Those of the event logs have an NDCG below .00001 without trends, from a few hits, so their ratios are noise.

**Part of the result is not convergence.** The lower alpha suits the event log, and would probably raise a longer run's NDCG there too. It costs 2% on `spectrum`, and under 1% on 30Music and MovieLens.

These failed: a common direction in the random items (no change), a lower learning rate at the end (-1%), cancelling in the second item epoch too (up to -3%), and three epochs (.90 to .94, with large markets at .7).

## Held-out logs

`bench/warm_start_chain.py` on event logs with 16 markets and on drift, against six epochs with a new seed every night. Standard errors follow the ratios.

| Pairs | Nights | Last alpha | NDCG@10 | Light users | Worst market | Median cosine between nights; with six epochs |
|---|---|---|---|---|---|---|
| 25M | 14 | 0.7 | 1.098, .004 | 1.114, .010 | 1.048, .004 | 1.00; .99 |
| 95M | 14 | 0.7 | 1.072, .003 | 1.081, .011 | 1.026, .005 | 1.00; 1.00 |
| Drift, 550,000 users | 14 | 0.7 | 1.067, .002; new items 1.061, .004 | 1.062, .004 | | .98; .97 |
| 530M | 4 | 0.7 | .997, .008 | 1.000, .039 | **.927**, .022 | .93; .98 |
| 530M, another seed | 4 | 0.7 | 1.012, .004 | 1.050, .028 | **.942**, .035 | .93; .98 |

At 6B pairs and 30M items, two runs had .987 of eight epochs' NDCG@10 (standard error about .03) and .96 to .97 of their recall@20; six epochs had .987 and .99. The margin fell with the size, so that alpha now falls to 0.5 between 100M and 400M pairs.
With it, the float32 copy has 1.022 on one window of a new log of 511M pairs, light users 1.075, and 15 markets from .98 to 1.21. The other has .91, with one seed on each side. **So the bar for markets and the cosine is met up to 100M pairs, and not shown from 500M on.**

## Where it is not the default

No real log of that size was available. Forced on small ones, against their own default of 8 to 14 epochs, it has .99 to 1.00 on 30Music (new items 1.13 to 1.17), .98 on Yelp and .96 to .99 on MovieLens 10M. Six epochs have .98, .96 and .99.
**MovieLens's new items have only .81 to .85.** That is not noise: two cold seeds differ by 3%, although six epochs have 1.20. Each setting that raised them cost 1% of the mean. MovieLens has 10,000 items, so small catalogs keep the old default;
that a large real catalog behaves like 30Music instead is an assumption.
