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

## The turnover of the items

This replaces the rule above, which left ratings, small samples, short-lived items and the first night after 0.6.0 open, and [refused healthy nights](hits-refuse-nights.md).

**Cause.** The evidence came from the ranked users, of which ratings have none and a small market few. Too little of it counted as a pass.

**Fix.** Ingest already sums each item's pairs over up to 32,768 users of each group, for the charts. Those sums now include the held-out pairs, for ratings too. They give the shares of the items that are new, have surged or have vanished.
Wrong ids make items both arrive and vanish. If one share exceeds the history's largest by 0.05 and by its noise, the night is refused, **unless the other one is shown to be under 0.05**. Without a record, as after 0.6.0, 5% of vanished items count as usual.
The same sums show exchanged items, since rare ones surge. An RMSE may now rise by 10% instead of 20%; healthy nights of the chains had at most 6%. `newest_rows` has replaced `rating_scale`, so it also checks each group's ratings.

An emulation on three chains of 8,000 users, as the share of nights on which 20% of renamed items count. Its rule differs from the built one in details.

| Log | Markets of 650 to 1,800 daily users | Of 130 to 200 | Healthy nights, in the worst market |
|---|---|---|---|
| First night | 100% | 79 to 100% | 0 |
| Second night | 100% | 71 to 93% | |
| Fifth night | 50 to 67% | 8 to 25% | |
| Items that live 6 days, first night, without the share of new items | 14 to 43% | 0 to 57% | 4% |

| Option | Result |
|---|---|
| Only items without a training pair | Sharp on the first night, also for short-lived items (a noise of 1% against 4%), but 0.2 to 12% instead of 20% on the second. Both shares are kept |
| Arrivals alone | Not built: it refuses a release of many items |
| Items weighted by all their pairs | Not built: one album outweighs a renaming. A weight is limited to a thousandth of the pairs |
| No allowance for an album | Refused 2 of 158 healthy nights, each for 10 new tracks in a market of about 150 daily users |
| The version's unknown pairs as arrivals | Not built: a hit during the refused nights would refuse the repair |

**Users.** With 16M users, the recall of 11 of 16 markets was too noisy for `newest_rows`, and `metric_drop` allowed them 50 to 75%. Exchanged users keep the items' shares, but turn repeated plays into new pairs.
Ingest counts those for all users, and `newest_rows` takes their fall if it is the stronger evidence.

**Cost.** Within the noise on one machine: 13.5, 13.6 and 13.3 CPU s against 13.4, 13.8 and 12.9 for a night of 250,000 users, and 5.1, 4.5 and 5.0 against 5.2, 5.1 and 4.9 for 10M ratings.
The history's record grows from at most 240 to 340 KB. The gate has one check fewer, but **about 200 more lines**.

**Still open**, with an expected failure for the first:

- Wrong ids that last for a third of the window no longer surge. A market with few popular items then passes, as does a log of short-lived items, whose wrong ids have no predecessor by then.
- Many new items on the day that over 5% of the popular ones vanish are refused, and so are those vanished items after a skipped night. A renaming gives the same counts.
- Exchanged users of ratings, or of plays without repeats, show only in a market's noisy metric.

**Tests.** In `test_gate_history.py`, those of renamed and exchanged items and users; `QualityGateTest.VanishedItemsFailWithoutARecordOfTheUsualTurnover` and `AnErrorMayRiseLessThanARecallMayFall`.
