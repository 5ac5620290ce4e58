# The bytes of rare items in an item epoch

**Problem.** At 27B pairs a worker received 2.2 and 2.7 GB in the two item epochs, about 100 and 120 bytes per row, and the links bounded them. Nine of ten items have under twice the mean count.

**The floor.** An item is rounded after each of its N blocks, so an error of e times its squared norm needs log2(N / 12 e) / 2 + 2 bits per factor. At N = 200 that is 5 bits for e = 0.3.
The guess that a coarse first epoch would halve the bytes was wrong: it went from 121 to 94. Only fewer factors do better.

## Decisions

The **tail** is the items with under twice the mean count, and under 1% of the count of a typical play's item.

- **Slices.** In the first item epoch of a [short schedule](short-schedule.md), an item of the tail solves a random quarter of its factors, times four. Every pair is still trained, and the last item epoch solves all factors from zeros.
- **Spacing by the norm.** A step's rounding variance also has a term in proportion to the row's squared norm and to the step's share of the squared weights so far. It needs no scale of the users,
  and old plays with tiny weights cannot compound it. The budget is 5% of the squared norm, and 15% for slices. The power of two and the row's growth leave about a third of that.

| Mean bytes per row on the ring, first and last item epoch | Before | Spacing by the norm | And slices |
|---|---|---|---|
| 201M generated plays and four markets, d = 96 | 92, 98 | 83 to 89, 80 (other budgets) | 32, 82 |
| `spectrum`, 200M plays, a tail of 3% | 91, 103 | 91, 88 (last epoch only) | 34, 88 |
| The same with a tail of 1.2% | | | 44, 88 |

On 32 machines with 13.5B pairs, a worker received 0.50 and 1.40 GB.

## Quality

NDCG@10 over that before, one run each unless there are two figures. The event logs are scored on all users of the next day. "Rare" ranks a played item among 3,000 of the items between the 10% and 50% quantiles of the counts.

| Input | Tail, of a typical play's count | Variant | All | Light users | Six smallest markets | Rare |
|---|---|---|---|---|---|---|
| Events, 400,000 users | All items | Last epoch's budget 6% | .978 | .984 | .96 | .989 |
| | 40% | Both | .947, .964 | .964, .979 | .93, 1.00 | .981, .991 |
| | 10% | Both | .996, 1.003 | .998, 1.025 | 1.00, 1.03 | 1.001, 1.010 |
| Events, 1.6M users | 10% | Both | **.964, .964** | .985, .980 | .97, .97 | .995, .995 |
| | 10% | Only slices | .975 | .995 | 1.00 | 1.006 |
| | 10% | Only the last epoch's budget | .998 | .998 | .99 | .996 |
| | 3% | Only the first epoch | 1.000 | 1.011 | 1.00 | 1.006 |
| | **1%** | Both, and users with 4 bits | .999 | 1.013 | .99 | .997 |
| `spectrum`, 33,000 ranked users | 3% | The same | .991 | 1.010 | | |
| Last.fm with `--epochs 5`, 12 seeds | **1%** | The same | .997 | .995 | | |

The first epoch's rows saturate at about a fifth of the typical count (calculated), so a tail of 10% still weighs in the users. With 1%, the mean count bounds the tail only from about 50M users of the event log on, and smaller jobs save less.
Markets without hits are all tail, and lost nothing: [the third market](../bugs/model/rounded-random-items.md) had 98 and 99% of its own tracks with two new seeds, against 98 and 95% before.
The median cosine of an item between two nights of 400,000 users is .94, against .91 in 0.6.0; a tail of 10% had .89. These runs include the changes to the user epochs.

## Not built

| Option | Why not (calculated) |
|---|---|
| Train the tail on a part of the ring, or not at all in the first epoch | It drops pairs, and [markets without hits](../bugs/model/core-start-markets.md) have no others |
| Slices in the last epoch, each on its own arc of the ring | 51 bytes instead of 82, but twice the statistical error of the final rows |
| Round after fixed groups of 32 stripes | It saves 0.4 to 0.8 bits, and a visit that ends within a group needs as many more |
| Send each visit's sum to the home | 2.6 bits instead of 6, but the ring's states are the three copies |
| A Rice parameter per dimension | At most 2 bytes (measured entropy) |
| Copy untouched rows as bytes | A visit of 96 stripes touches nine of ten rows |
