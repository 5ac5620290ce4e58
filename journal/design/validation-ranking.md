# The ranking of a validation

**Problem.** Each worker sent the best 20 items of 32,768 users with their ids, about 13 MB, up a tree of merges, and the coordinator scored popular items for every user first. A night did that three times.
Five trend exponents would have made the lists about 2.5 times as long. On 8 machines with 6M items, those passes took about 4.5 s.

| Option | Bytes from a worker (calculated) | Result |
|---|---|---|
| The union of each exponent's best 20 | 24 MB | Too large for a relay with 11 children |
| Scores without ids | 7 MB | The same work, and no coverage |
| Fewer items per worker, and a second pass if that was too few | A third of the lists | The passes would depend on the placement |
| Choose the exponent on 4,096 users first | As before | A standard error of 5% at an NDCG of .015 (estimated) |
| **Score the held-out pairs, then count the items that precede each** | About 0.6 MB, and up to 0.8 MB for coverage | Built |

The metrics need only the positions of the held-out items. A counter ends at 20, and a user without a live counter leaves the scan. Tiles are ordered by norm times scale, so a user also leaves once no later item can reach a counter.
The price is a second pass, which sends the users' rows again. An item with an equal score now precedes the held-out one, where `evaluate` compares ids. Coverage needs lists, so it counts only the first 512 to 2,048 users.

## Measurements

`perf` on the second of two warm nights: 4 one-thread workers, 600,000 items, 3 epochs. The host was so loaded that equal runs differed by a third, so each figure is divided by the samples of the training kernels in its run.

| | Ranking's functions | All |
|---|---|---|
| 21,438 ranked users of 120,000; lists, one exponent | 0.91 | 7.3 |
| Counters, five exponents | 1.34 | 7.0 |
| The same without sorting bands of 512 items by trend | 1.76 | 7.8 |
| 4,375 ranked users of 300,000; three runs | 0.23 to 0.25 | 4.20, 4.48, 4.69 |
| The same without validation and gate, alternating | | 3.66, 3.35, 3.51 |

- At exponent 0, `validation` and `comparison` of that night had the same digits as with lists.
- **The goal of 1.15 is not reached:** the ratios are 1.15, 1.33 and 1.33, and in CPU seconds 1.57, 1.04 and 1.04. The ranking is 5 to 6% of such a night.
- The first three rows are one run each, and the first predates other changes of ingest and training.
- On 128 machines with the target's log, the two passes after the last epoch took 3.3 s of a cold job of 367 s (one run), with definitions of 5.8 and 7.1 MB. Lists were never timed at that size.
- **Wrong guess: counters would scan less.** A column is scanned to its end before the next one starts, so the first columns see the low scores of pairs that later columns would have ended.
- A ranking's passes no longer count diverged rows or sum the mean item, and the item product is computed once.

## All exponents of a pair at once

A counter for each pair and exponent made the choice slow with 17 exponents. A pair now has 8 scores and 8 counts, which are compared as vectors, so workers no longer sort candidates, and the coordinator sorts only pairs with a count under 20.
CPU seconds of `train` beyond those with `--trend-exponent 0`, for 100,000 users and 300,000 items in 16 groups, alternating on a loaded machine:

| 0.6.0, 5 exponents | 17 exponents | 8 exponents as vectors |
|---|---|---|
| 1.5, 2.6, 2.4 | 5.5, 4.1, 5.0 | 1.7, 0.4, 1.3 |

## Not done

- Scanning the first tiles of all a worker's columns before the others.
- Ending the comparison's counters at 10, since it needs no recall.
- One scan for validation and comparison. It would save three passes, but the two exclude other pairs and items.
