# Five epochs did not train a regional market

**Found by** an independent tester (a language model), who reran the script of [an earlier bug](core-start-markets.md). Beside 205M generated plays, a market of 40,000 users with 8,000 equally popular tracks
had 8% of its own tracks in its top 10, against 92.5% in 0.5.0. The project's test had a smaller catalog, which is easier.

**Cause.** The [short schedule](../../design/short-schedule.md) gave each random item a norm proportional to count^(1/8). It had gained 1% in a prototype, on logs whose markets all have hits.
A market without hits starts with a quarter of the energy, and two item epochs do not give it dimensions. `--epochs 7`, which also starts from the items, had 0%.

**Fix.** Equal norms, as before, and users that are scaled to 0.2 instead of 0.3 for the first item epoch. That market now has 93%, and 94% with seven epochs.

**Test.** `tests/cluster/test_regional_market.py` now has that market too. The gap to full precision below had [a second cause](rounded-random-items.md).

## Options

One run each, with five markets beside 205M plays. Cells are the share of own tracks in the top 10. "Flat" has 1% of the users; "small" has 0.2%, 4,000 tracks and a Zipf exponent of 0.6.
Two other markets had 95 to 100% in every row. The fifth, with 5% of the users and 40,000 flat tracks, had at most 4% except at full precision.

| Option | Flat | Small | Overall NDCG@10 |
|---|---|---|---|
| Release 0.5.0; another seed | 67%; 56% | 21%; 41% | .0844; .0859 |
| Norms of count^(1/8) | 14% | 4% | .0838 |
| count^0.04; count^-0.06 | 49%; 78% | 6%; 55% | .0842; .0846 |
| Equal norms, as in all rows below | 67% | 26% | .0845 |
| Users scaled to 1; 0.15 | 2%; 80% | 2%; 64% | .0844; .0845 |
| **Users scaled to 0.2**; another seed | 77%; 80% | 47%; 47% | .0843; .0844 |
| Cancelling all of the own row | 66% | 20% | .0826 |
| Half the regularization in epoch 2; in epoch 3 | 13%; 0% | 4%; 5% | .0836; .0830 |
| 0.4 of alpha in the last item epoch | 79% | 46% | .0839 |
| 3 bits for every item of a user epoch; finer steps of an item epoch | 68%; 71% | 20%; 28% | .0842; .0843 |
| `--item-precision full` | 87% | 85% | .0846 |
| `--epochs 6`; at full precision; `--epochs 8` | 34%; 64%; 64% | 4%; 8%; 5% | .0846; .0846; .0843 |

**Six epochs from random users remain worse than in 0.5.0 for such markets**, because compact items have fewer bits. Wider rows restore only part of it (45%). They are no longer a default with 100,000 items or more.

## Inputs that the fix was not tuned on

| Input | 0.5.0, or more epochs | Before | After |
|---|---|---|---|
| `spectrum`, 205M: own tracks of four other markets | 8, 89, 93, 97% | 33, 99, 100, 100% | 94, 99, 100, 100% |
| Its overall NDCG@10 | .0522 | .0520 | .0517 |
| An event log of 2.5M users with a long tail | .0145 (8 epochs) | .0141 | .0144 |
| Its four markets | .0156, .0115, .0100, .0215 | .0152, .0117, .0098, .0178 | .0155, .0122, .0106, .0183 |

The scales 0.3 and 0.15 with equal norms gave .0141 and .0143 on an event log of 1.5M users (before: .0139; six epochs: .0140), and .0122 and .0121 on one of 7M (before: .0120).
On six small real logs with `--epochs 5`, two seeds each, they changed NDCG@10 by -1.0 to +0.7% and -2.1 to +0.6%, which is why the scale is not lower.

## More epochs

Only exactly five epochs had the short schedule's start, so more epochs lost the same markets. Where five are the default, larger odd counts now start alike, and an even count is rounded down, since it would begin with the items.
Two epochs of one side in a row were not tried. The share of own tracks in the second and third market of `tests/cluster/test_regional_market.py`, which now also runs `--epochs 8`:

| `--epochs` | Before | After |
|---|---|---|
| 5 | | 91%, 94% |
| 6 | 71%, 0% | 92%, 99% (another seed) |
| 7 | 91%, 33 and 61% | 93%, 100% |
| 8 | 91%, 7% | 93%, 100% (another seed) |
| 12 | 91%, 19% | 91%, 100% |

Overall NDCG@10 went from .0821 to .0810 with 7 epochs, and from .0813 to .0815 with 12; five had .0817. These are single runs, and the kernels changed between them.
