# A night with 20% of the items renamed committed

**Found by** the seeded chains of `bench/gate_chains.py`, after an independent tester (a language model) had found the case of 90%.

**How it showed.** The refit and the trend put the wrong ids first, and the next day's NDCG fell by up to 97%.

**Cause.** `unknown_rows` saw only how many pairs were unknown. A hit on a quiet day changes that as much, so its threshold could not be lower than 0.2.

**Fix.** Renaming also takes all pairs from many popular items. Ingest counts, on the ranked users of each slice, the items whose training pairs predict 4 validation pairs, and those of them that have none.
If that share exceeds twice the history's largest by 0.05 and by 20 items, the threshold is 0.05, without an allowance for a quiet day or the version's age.

| Option | Result |
|---|---|
| The number of distinct unknown items | Not built: a release day has many too |
| The pairs of the vanished items, not their number | Not built: the 10 tracks of a past hit can outweigh all others |
| No history | Not built: most episodes of a window have vanished on any day |
| The version's trained pairs, in the comparison | Not built: the first night would record no baseline |
| 3, 5 or 8 predicted pairs | On a generated log, 1 to 2%, under 1% and under 0.5% of all users' items vanish on healthy days. With 5, renaming 20% left only 16 vanished items in the second market |

**Chains.** Six chains of plays on fresh seeds: 300 and 301 as they are, and 303, 304, 306 and 307 with every damage replaced by 20% of renamed items. None of 96 healthy nights was refused, and 1 of 14 after a repair, by `regression`.
These are the nights of the last four whose held-out rows had renamed items:

| Renamed in | Holdout | Nights | Refused | Committed with a loss over 20% |
|---|---|---|---|---|
| All markets | Both | 11 | 11 | 0 |
| The second market | Complete | 3 | 3 | 0 |
| The second or third market | Sampled | 12 | 0 | 5, up to 63% in that market |

Presumably those markets have too few popular items among their ranked users. The seven nights that had wrong ids only in their training rows committed, and lost at most 13%.

**Cost.** For plays with `--validation-after`: one hash table update per sampled pair and slice, and one more reduction if the job fetches no shards. It was not timed.

## Significance instead of 20 items

With 1.5M users and items, a group's 2,048 ranked users have only 24 to 55 such items, so 20 of them never vanished at any size. An item is now popular from 1.5 predicted pairs, and the excess over the history's largest share must exceed its Poisson noise.
An emulation of 12 chains with a sampled holdout, as the share of nights on which renaming 20% counts. Healthy nights are refused only if over 5% of their pairs are newly unknown too.

| Predicted pairs, rule | 1,400 ranked users | 900 | 200 | 100 | Healthy nights that count, in the worst slice |
|---|---|---|---|---|---|
| 4, twice the largest and 20 items | 76% | 26% | 0 | 0 | 0 |
| 4, two standard errors over the largest | 100% | 97% | 14% | 0 | 1.4% |
| **1.5, the same** | 100% | 99% | 48% | 2% | 0.3% |
| 1, the same | 98% | 95% | 45% | 6% | 1.2% |
| 1.5, two standard errors over the median | 100% | 100% | 84% | 21% | 3% |

Four chains of 16,000 users on fresh seeds, with every damage replaced by two days of 20% renamed items in one market. These are the refused nights whose held-out rows had them:

| Holdout | Largest market | Second | Smaller ones |
|---|---|---|---|
| Complete | 2 of 2 | 2 of 2 | 2 of 2 |
| Sampled | 4 of 4 | 2 of 4 | 1 of 8 |

No night after a repair was refused, of 12, and 1 of 67 healthy ones, by the unchanged threshold of 0.2.

**Still open**, with expected failures in `test_gate_history.py`:

- Ratings, whose sample has no training pairs, and slices with at most a few hundred ranked users keep the threshold of 0.2. So do logs in which most popular items vanish anyway, and the first night after 0.6.0.
- An album that displaces 20% of the plays is refused. Excusing unknown pairs that a few items hold would also pass a feed that logs one placeholder id (not built).
- The night after a long hit fails `metric_drop`. Expecting less when the chart's recall falls would pass a quarter of exchanged ids, which lower that too (calculated).

Removing over 5% of the popular items on the day of a large release is refused until a job is promoted.

**Tests.** `test_gate_history.py`: `test_a_few_renamed_items_are_refused`, `test_a_few_renamed_items_of_one_market_are_refused`, `test_fewer_than_20_renamed_items_of_a_sampled_market_are_refused`, `test_removed_items_and_a_later_release_commit`.
