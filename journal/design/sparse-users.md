# Plays of users who have few

**Problem.** With 1 to 3 plays per user, release 0.3.0 ranked at half of popularity, where tuned ALS is 30 to 60% above it. Real sets
that were thinned to 3 or 4 plays per user showed the same.

**Cause.** A user's row is a sum of the rows of its items. An item that is solved from such users mostly gets its own row back, so the
most played items each take a dimension, and then score 0 for everyone else. The self term also narrows the gap between true and false
dimensions, so the true ones emerge slowly: even at the true rank of 16, the result was 0.65 of ALS.

Figures in the first table are multiples of the best of 7 settings of ALS, from a float32 prototype with 8 epochs, rank 128 and one
seed. "Sparse" and "wide" are `plays-sparse` and `plays-sparse-wide` of `bench/quality_datasets.py`; the rows above the first
cancellation used an earlier draw of them. The others keep a random 12%, 18% and 2.5% of the training rows of 30Music, Yelp 2018 and
MovieLens 20M. All were used for tuning.

| Option | Sparse | Wide | 30Music | Yelp | MovieLens |
|---|---|---|---|---|---|
| 0.3.0 | .53 | .39 | .85 | .85 | .52 |
| Twice the regularization | .88 | .76 | .80 | .93 | .77 |
| Six times, without the items' count penalty | .90 | .85 | .25 | .75 | .94 |
| A user's m = sqrt(n + 40) | .88 | .80 | .85 | .93 | .72 |
| The self term as a penalty per dimension | .83 | .65 | .86 | .89 | .72 |
| Shrinking each dimension by its measured self share, in every epoch | .71 | .40 | .86 | .97 | .91 |
| Cancelling 70% of the self term, count penalty 0.2, 16 epochs | .76 | .65 | 1.13 | .99 | .90 |
| That with 8 epochs and 1.5 times the regularization | .91 | .82 | 1.00 | 1.00 | .95 |
| That with 8 epochs and a prior of 0.3 plays of the mean item | .93 | .95 | 1.10 | 1.02 | .94 |
| **All three, each following the plays per user** | 1.00 | 1.02 | 1.07 | 1.02 | 1.00 |

No single penalty serves all sets, which was the first guess. A penalty has the same fixed point as the cancellation, but not its speed,
and a higher one lowers the scores of hits. Cancelling all of the term without a count penalty oscillates (0.26 on 30Music).

**Result.** `dsgd train` with default options, against the same references:

| | Sparse | Wide | `plays-one-hit` | 30Music | Yelp | MovieLens |
|---|---|---|---|---|---|---|
| 0.3.0 | .45 | .39 | 1.04 | .92 | .87 | .51 |
| Now | 1.01 | 1.04 | 1.07 | 1.08 | 1.00 | .97 |

Six epochs with compact rows at d = 256 were within 1.5% of sixteen on the first two. On a log that was not used for tuning
(150,000 users with 1 to 5 plays, 20,000 items, 32 clusters), NDCG@10 is 0.1393; 0.3.0 has 0.1132, and the best of 6 settings of ALS 0.1426.

**Dense data.** Cancelling half of the term cost the whole of 30Music 2%, and counting an item's plays by their users' activity cost
Yelp 0.6%. So both end at about 35 plays per user. The five real sets of docs/model.md that were used for tuning keep their ratios. On 100M
generated plays with another seed and 100,000 ranked users, NDCG@10 is .0896 before and after, and .0566 and .0568 with `shape=spectrum`.

**Misses.** Thinned MovieLens is best ranked by popularity, and the default is 4% below that. A generated log with 280 sharply separated
styles, more than the rank, loses 5.4%, 5.0% and 1.8% against 0.3.0 at 6, 11 and 20 plays per user, and nothing at 36. It ranks best after
four epochs ([warm starts](warm-start.md)). Cancelling 30% instead of 75% recovers three quarters of that, but costs thinned 30Music 9% and Yelp 5%.
