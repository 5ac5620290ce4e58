# Scaling items by their trend

**Problem.** A model ranks for its whole window, so it almost never recommends a new release. On MovieLens by time it loses to a chart of the last week.
**Result.** Each item's vector is multiplied by a power of its trend; [the model's page](../../docs/model.md#trends) has the formula.
**Later change.** The figures below predate [the limit of a hit's scale and the present choice of the exponent](../bugs/model/trend-regressions.md). The real logs were not available to repeat them.

## Results

`bench/trend_quality.py`: next-period NDCG@10 of a night's job, which chooses its exponent on the period before. Rank 128, one seed, a half-life of half the window. ALS is `implicit` 0.7.3 with the same decay,
whose weight, regularization and iterations are tuned on each window's test rows. The real logs have 450 to 5,500 test users per window, so one window's difference has a noise of several percent.

| Log; window, period in days | `--ends` | Chosen exponents | At 0 | Chosen | Chart | ALS | Over ALS | New items: at 0, chosen, chart |
|---|---|---|---|---|---|---|---|---|
| MovieLens 10M; 364, 7 | .6 .7 .8 .9 .98 | 1, .25, 1, 1, .5 | .0656 | .1011 | .0863 | .0850 | 1.19 | .000, .113, .077 |
| 30Music; 28, 2 | .2 .3 .5 .7 .85 .95 | .5 once, else 0 | .0597 | .0593 | .0162 | .0591 | 1.00 | .012, .013, .000 |
| Complete Journey's purchases; 84, 7 | .3 .55 .85 | .25, 0, 0 | .0401 | .0400 | .0355 | .0428 | 0.93 | No hits |
| Drift (generated), 50,000 users; 28, 1 | .92 .99 | .375, .5 | .0490 | .0755 | .0188 | | | .018, .244, .078 |
| Event log, 50,000 users; 28, 1 | .99 | .375 | .0672 | .0688 | .0291 | | | .001, .058, .160 |

- **The goal of 1.2 times ALS is missed:** the ratio of the means over the three real logs is 1.07. Only MovieLens has trends to gain from. Its last window has .084 against ALS's .142 and the chart's .133; without that one its ratio is 1.49.
- The largest loss of a real window is 3%, on 631 users of 30Music.
- **On the event log, new items stay below their chart.** Its 16 markets get 0.97 to 1.08 times their NDCG. With 400,000 users, on the held-out day, the chosen .375 gains 4% and lifts new items from .0004 to .099;
  markets get 0.88 to 1.52, and light users 0.90. At .5 new items have .177, but all items lose 4% and light users 21%.
- The constants were set on other windows of these five logs. No further real log with times and releases was at hand.

## The trend

Best NDCG@10 over the exponents, relative to exponent 0, in an emulation on 1 to 4 windows of each log. r is the item's mean pair weight over that of all pairs, with a prior.

| Trend | 30Music | MovieLens | Purchases | Drift | Event log | Why not |
|---|---|---|---|---|---|---|
| r, with weights that halve in 1/14 of the window | 1.05 | 1.81 | 1.05 | 1.37 | 1.00 | It needs each pair's first time, which merging does not keep |
| The same from the last play | 1.05 | 1.81 | 1.06 | 1.40 | 0.99 | The same |
| r of the last 7 days, which ingest already marked | 1.02 | 1.96 | 1.05 | 1.22 | 1.00 | Too slow for releases |
| r of the last period only | 1.04 | 1.96 | 1.05 | 1.53 | 0.98 | One day of MovieLens gives 1.45 |
| r with the weights 16, 8 and 1 | 1.04 | 1.97 | 1.04 | 1.49 | 0.99 | See below |
| max(r, 1) | 1.03 | 1.97 | 1.03 | 1.49 | 1.01 | |
| (r + 3) / 4 | 1.04 | 1.89 | 1.03 | 1.53 | 1.01 | |
| **(r^2 + 9) / 10**, up to the exponent 0.75 | 1.05 | 1.85 | 1.02 | 1.54 | 1.02 | Built |

- **Wrong guess: new releases cost the event log its NDCG.** With plain r every exponent lost there, so the job chose 0. Scaling only the old items loses 11% at the exponent .5, and only the new ones 3%.
  The built shape leaves most items near 1. In the product it gave MovieLens .101 instead of .106, but new items .113 instead of .088.
- Plays have no use for the terms of a weighted mean, so the second age class fits the two bits that a row had. The counts are a second pass over the recent pairs, and one more code per entry of an item list.
- The end of the log must be known when rows are classified, so an exponent needs `--until` or `--validation-after`.
- A sampled holdout counts its compared pairs as held-out ones in the committed trend. They are at most 0.5% of the pairs by default, and pull each r slightly towards 1.

## Where the scale is stored

| Option | Result |
|---|---|
| Scale the rows | Dividing again does not restore the bits, and each reader of trained rows needs the scale |
| A section of the shard | A new format, which every copy of rows would have to carry |
| **In the row's unused `bias_accumulator`, negated** | Chosen. Older rows read as 1. Warm starts have the same bits with any exponent, and an import restores the rows from `features / trend_scale` |

## The gate

The exponent may change every night, and the compared pairs of a sampled holdout are spread over the window, where a trend does not help. So `regression`, `metric_drop` and `newest_rows` use both models without trends, and are
the same as before. The check `trend` refuses an exponent that loses on the validation rows. The held-out day's part of the committed trend is not validated.
