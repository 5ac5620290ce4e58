# The synthetic event log

**Problem.** The [synthetic pairs](synthetic-data.md) have no days, markets, releases, repeats or text ids. So no large run
could be a night, and the core start's starved markets went unseen. The target is 750M users, 100M items, and 126B plays in
28 days with 52B distinct pairs, 97% of them shared with the previous night.

| Option | Why not |
|---|---|
| Files from a script | 24 bytes per play in Parquet, so 3 TB at the target |
| A simulation with state, such as a random walk of popularity | Day n needs all earlier days, and a table per user and item |
| `generate --repeats` | Every day has the same pairs |
| **Each play is a hash of seed, user, day and index** | Chosen |

## Distributions

- **Activity** is log-logistic, up to 100 times the median, with a uniform factor per day. 63% of the users play on a given day.
- **Repeats.** 72% of the plays repeat a favorite. A user has 3.7 favorites per daily play. Each is replaced every 128 days, at its
  own phase, by a draw of that day. The other plays are new draws.
- **Markets** have sizes proportional to rank^-1.5: of 16, the largest has 47% of the users and the smallest 0.76%. In turn they draw
  30%, 50%, 70% and 95% from their own catalog, and the rest from a global one with 40% of the items.
- **Tastes.** Each catalog is a binary tree of up to 256 genres. A user has four leaves, with weights 4:2:1:1, which never change. Half of
  the draws come from a leaf, and the others from an ancestor.
- **Popularity** below a node is about 1 / (rank + 4). Uniform bits of a double give that distribution without a table or `exp`, so the
  rows are the same on every machine.
- **Releases.** Each day a catalog gains 0.1% of its size, and at least one item. They get 20% of the draws, by 1 / (age + 4) for 60 days,
  and afterwards remain only as favorites. That minimum gives small logs more items than `items`: 9,398 for 6,667, and 71,187 for 66,667.

The first 36,828 users of `users=750000000,days=29` had 168.1 plays each in 28 days, 0.413 distinct pairs per play (52.1B in all), and
97.4% of their pairs in the previous window. The quantiles 10%, 50%, 90% and 99% of their plays were 20, 82, 328 and 1,468. The top item had 0.08% of
the plays. The items of the whole log were not counted.

## Cost

`input_benchmark --plays synthetic:users=2000000,items=100000000,days=1` on one 2.6 GHz EPYC thread of a machine with a load average of 100:

| Variant | ns per play |
|---|---|
| Batches of 16,384 plays, glibc's default trim threshold | 100 to 104; half is page faults |
| A worker's malloc settings | 53 (one run; a sixth is still system time) |
| Batches of 4,096 plays | 51 to 56 |
| **With a daily order of users** | **58 to 60** |
| The same rows from Parquet in the page cache | 63 to 75 |
| Roofline, calculated: about 150 scalar operations at 4 per cycle | 15 |
| The same for only writing a batch's 84 bytes per play to L2 | 3 |

Generation is 22% of the CPU time of `train synthetic:users=200000,days=28 --epochs 1`, in which ingest is 89% of the wall time. At the target it is 7 s on 1,024 cores.
That is four times the scalar roofline, but less than reading files, so the draws were not vectorized. They are 58% of it, and the text ids most of the rest.

## The order of users

At first every day listed the users in the same order. `submit --dry-run` samples 16 evenly spaced splits, which then had the same few ranges of users.
Each day now has its own affine permutation:

| Estimate at the target | Users (750M) | Pairs (52B) | Items (100M) |
|---|---|---|---|
| The same order | 0.69M | 45M | 14M |
| A daily order | 787M | 26B | 29M |

The remaining error was [the estimator's](../bugs/input/dry-run-pairs.md).

## Quality

NDCG@10 on day 28 with the default options, against `recent_popularity`, the chart of each market. One run each.

| Users | Options | Model | Chart | Markets of 16 in which the model wins |
|---|---|---|---|---|
| 50,000 | | .068 | .028 | 16 |
| 500,000 | | .030 | .015 | 11 |
| 500,000 | `--epochs 20` | .029 | .015 | 11 |
| 500,000 | `--rank 256 --epochs 12` | .036 | .015 | 15 |

At 500,000 users the model loses in markets of under 3% of the users that play mostly their own catalog; the smallest has .043 against .053. The cause is recency: the chart counts the last 7 days, so it has the new releases. Against each
market's chart of the whole window, the same model wins in all 16 (the smallest has .042 against .037). A higher rank helps, and more epochs do not. The log was not made easier, since it exists to show such faults. Without trends, the NDCG of new
items is below .0001.
