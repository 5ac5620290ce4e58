# With defaults, no new release was recommended

**Found by** the project's own runs: the exponent was 0 on all three nights at 400M users, and on two of four at 8M. At 400M, exponents up to 0.5 changed nothing, and 1 lost 95%.

**Cause.** All items of one age have about the same trend, so they enter the lists together, once their scale exceeds the ratio of an old hit's score to a release's. That ratio depends on the catalog, and not on the number of users.
The useful range of exponents is narrow, and the five that were tried missed it: it is 0.11 to 0.29 at 1.5M users and 225,000 items, and above 0.75 with 5M users and 30M items, which reproduces the large run. Within that range the overall gain is about 1%, which the choice took for noise.

**Later change.** [Eight exponents and a simpler choice](trend-regressions.md) have replaced this fix. [The last section](#what-a-perfect-ranking-recommends) has their results.

**Fix.** The job validates 17 exponents in the same scan. It takes the lowest at which new items have half the overall NDCG@10, among those that lose under 1% overall and 10% in each group, or else the highest of those. It goes higher only for a gain of two standard errors.
If new items stay under a tenth of the overall NDCG@10, it starts from 0. Without that rule, [a catalog of 3.6M items](../../measurements/fixes-on-machines.md) cost the worst market up to 7% and recommended no new item.
It exceeds 1 only for such a gain. With 20,000 users, new items had just under half at 1, and noise then admitted 1.5, which lost 8 and 14% on the next day (two seeds); 1 gained 2% and lost 2%.

**Cost.** A ranking's results are 3.4 times as large. Its counters were made smaller in return, but with 10,000 very active users a worker's peak still rose from 208 MiB to 242 to 252.

**Tests.** `test_new_releases_are_recommended_without_an_overall_gain` in `tests/cluster/test_trends.py`, and `ExponentChoiceTest`.

## Results

The committed model on the next day, with 100 draws of that day for each of 8,000 users. The logs have 16 markets, which the job was given. NDCG@10 is relative to the exponent 0, and that of new items to the overall one.

| Users, items; one run each | Exponent | Overall | New items | Worst market |
|---|---|---|---|---|
| 30,000, 4,000 | .5 | 1.02 | 0.50 | 0.99 |
| 150,000, 20,000 | .375 | 1.02 | 1.00 | 0.96 |
| 500,000, 67,000 | .375 | 1.07 | 2.17 | 0.99 |
| 1.5M, 200,000 | .1875 | 1.03 | 1.07 | 1.00 |
| 5M, 667,000 | .125 | 1.01 | **0.17** | 1.00 |
| 1.5M, 1.5M | .3125 | 1.00 | **0.05** | **0.86** |

Only the last log was used for tuning. The table precedes the rule of a tenth, which is meant for cases like its last row.

## Catalogs with more items than users

The goal was a quarter of the overall NDCG@10 for new items, at a loss of 2% overall and 10% in any market. With 5M users and 30M items, a quarter costs about 20% overall with every scale that was tried.
The generator spreads a fixed share of the plays over more releases as the catalog grows. At 60M items, a genre's best release is by calculation about 1/15 as likely as its best old track, so a correct ranking has none in the top 10.

Small markets have flat scores, so new items fill their lists first. With 1.5M users and items, two markets had 88% and 100% new items when the largest had none. Their samples of about 1,000 users cannot show a loss of 30%, and a sampled holdout favors new items, whose vectors have learned the validated day.
So an exponent must now prove that a group loses little. With one standard error, a market of that log still lost 37%; with two, ordinary logs stopped at new items of 0.08. Without `--user-groups`, only the overall limit protects such markets.

| Tried in an emulation, on logs of 50,000 to 5M users | Result |
|---|---|
| Only new items; other weights of the ages; larger priors; less scale for rare items | At best the same |
| Saturation by the item's norm, by its penalty in the loss, or by the users' energy along it | At most a little better for small markets |
| Saturation by the item's highest score among 8,000 users, 300 of each small market | With 1.5M users and items: new items 0.78, worst market 0.98, and an exponent near 1 at every size. Those users were also the evaluated ones |
| The same among 2,048 other, uniformly drawn users | New items 0.35, worst market 0.68. The ranking's whole sample may do better, but the committing pass lacks its rows |
| Limiting the share of users whose list is mostly replaced | It does not tell harmful exponents from harmless ones |

## What a perfect ranking recommends

`bench/experiments/release_oracle.py` ranks by the generator's own probabilities. The job's figures are validated ones with 16 markets, over three seeds or one, and with the exponent .1875 in place of .4375.

| Items | New entries in the perfect top 10 | What they add to its DCG | The job: users, and new items' NDCG@10 over the overall one |
|---|---|---|---|
| 67,000 | 8.5% | 1.4% | 500,000 in 100 markets: 1.1 to 2.2 |
| 200,000 | 5.2% | 1.0% | 1.5M: 0.85 to 1.9 |
| 667,000 | 2.5% | 0.3% | 3M, with 400,000 items: 0.54 |
| 1.5M | 3.6% | 0.12% | 1.5M: 0 |
| 3.6M | 2.6% | 0.09% | 300,000, with 3M items: 0 |
| 60M | 0.2% | 0.01% | Not run |

The final choice, on other seeds: with 67,000 and 200,000 items, new items had 2.1 to 2.6, all users gained 4 to 12%, and no market with 1,000 ranked users lost over 2% (three runs).
With 1M users and 700,000 items, three of four nights had 1.1 to 2.0 and one had 0. Their worst markets had 0.74, 0.92 and 0.86, and the markets with 0.74 and 0.86 each had about 1 or more on another night, so much of that is noise.

So from about a million items, this log's releases are worth a thousandth of the metric, and no exponent finds them without harming small markets. Releases that are worth recommending are found at that size:
on another generator's log of 300,000 users and 1M items with log-normal popularity, the emulated choice gained 40% on the next day, and every market gained.
`test_the_popular_releases_of_a_large_catalog_are_recommended` (876,000 items, a gain of 43%) replaces an expected failure that asked for releases among 5M items of the generated log. With 20% instead of 50% of its plays on releases, that job recommends none.

## Can the goal be met?

The same script also multiplies the new items' true probabilities until they have a quarter of the overall NDCG@10. No ranking gets there with a smaller expected loss. The NDCG is estimated for four held-out pairs per user.

| Items | Factor | New items' NDCG@10 over the overall one | Change of the overall DCG |
|---|---|---|---|
| 667,000 | 1; 1.1 | 0.19; 0.84 | +0.3%; -0.1% |
| 1.5M | 1; 1.1 | 0.21; 0.46 | +0.1%; 0 |
| 3.6M | 1; 1.1 | 0.14; 0.49 | +0.1%; -0.1% |
| 60M | 1; 3.1 | 0.02; 0.25 | 0; **-2.5%** |

So with 60M items even a perfect ranking misses the goal of 2%. Up to 5M items it meets the goal, but an error of 10% in the releases' probabilities changes their NDCG by a factor of 2 to 4, and one exponent for all markets
is far coarser than that. No third attempt was made. The large catalog's test has an expected failure with 10% of the plays on releases.
