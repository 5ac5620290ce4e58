# The new trend and its exponent lost against 0.6.0 on some logs

**Found by** a tester after [the fix for new releases](no-new-releases.md), on generated logs with `--refit`. `bench/trend_scenarios.py` rebuilds the cases.

| Log | The tester's ratio to 0.6.0 | Cause | Fix |
|---|---|---|---|
| 50,000 users in 100 groups | 0.90 | Each group had to prove a small loss | A group rejects an exponent only for a loss beyond the noise of that many groups. Small markets lose together, so each is also tested with all smaller ones |
| One item takes 5% of the plays from the held-out day on | 0.75 to 0.91 | Its trend saturated near 1 | The trend is that of 0.6.0 again, and only the scale is limited, to about 3.5 for a hit |
| 30 items take 20% of one market's plays on the held-out day only | 0.67 to 0.78 there | Saturation needed higher exponents, which amplify that day | The same, and a higher exponent must gain 1% |
| 1,000 users, worst seeds | 0.85 | A higher exponent needed two standard errors | One, as in 0.6.0 |

**Tests.** `test_many_small_groups_cost_no_quality` and `test_a_hit_of_the_held_out_day_is_scaled_like_other_releases` in `tests/cluster/test_trends.py`; `ExponentChoiceTest`, `TrendTest`.

## Results

The next day's NDCG@10, with 50,000 users in six markets and three seeds that nothing was tuned on.

| Scenario | Over 0.6.0 | Single markets | Over the exponent 0 | Its worst market |
|---|---|---|---|---|
| `groups`: 100 random ones | 1.00 | 0.99 to 1.01 | 1.02 | 0.99 |
| `hit` | 0.97 | 0.94 to 0.98 | 3.0 to 3.1 | 2.5 |
| `short-hit`: it ends after a day | 1.01 | 1.00 to 1.03 | 0.86 | 0.83 |
| `spike` in one market | 1.00 | 0.99 to 1.00 | 0.90 | **0.48** |
| `rise`: the spike lasts | 1.00 | 0.99 to 1.00 | 1.2 | 0.93 |
| `album` in the largest market, from the held-out day | 1.00 | 0.99 to 1.00 | 3.2 to 3.3 | 0.96 |
| `earlier-album` | 0.98 to 1.00 | 0.98 to 1.02 | 2.0 | 0.95 |
| `plain` with 1,000 users, 18 seeds | 0.92 to 1.05, mean 1.00 | | | |

## Options

An emulation on the committed factors of one log, as NDCG@10 over the exponent 0. The album's figure is that of the worst other market.

| Scale | Hit, at .375 | Album at .5 | At .75 |
|---|---|---|---|
| 0.6.0 | 3.20 | 0.81 | 0.38 |
| Saturated trend, at .5, .625 and 1 | 1.17 | 0.98 | 0.88 |
| Limit 2 (1 + h / n) | 2.50 | 1.01 | 0.89 |
| 2.75 | 2.99 | 1.00 | 0.86 |
| **3.25** | 3.13 | 0.98 | 0.84 |
| 3.5 | 3.16 | 0.93 | 0.83 |

- Without the 1%, the job went from .375 to .4375, and the spike's market had 0.62 and 0.73 of 0.6.0's.
- Tolerating a loss of 1% and a standard error for new items cost 5 to 9% in 4 of 12 logs of 1,000 users. A bonus of 3% against the standard error does not.
- With 1.5M users and items, the exponent .5 cost single small markets about 30%, with standard errors of 15%. It was rejected in three of three logs.

## Still open: a spike on the held-out day

`spike` and `rise` are the same log up to the job's end, so a job can only choose which of them to lose. It chooses as 0.6.0 does, and a night at a higher exponent than 0.6.0's loses more.
Limiting what that day may add to the scale of an item that is over a week old trades one for the other. An emulation on the committed factors of two logs of 30,000 users, as that market's NDCG@10 over the exponent 0:

| Limit, as a multiple of the validated scale | `spike` | `rise` |
|---|---|---|
| 1 | 1.02, 0.99 | 1.02, 0.98 |
| 1.3 | 0.99, 0.99 | 1.20, 1.27 |
| 1.6 | 0.94, 0.92 | 1.47, 1.59 |
| 2 | 0.84, 0.81 | 1.78, 1.95 |
| **None** | 0.72, 0.62 | 2.13, 2.49 |

The limit 1.6 meets the goal of 10%, but leaves a lasting rise with two thirds of 0.6.0's NDCG. It is better on average only if over three quarters of such days end at midnight, so it was not built.
`test_a_spike_on_the_held_out_day_costs_the_next_day_little` is an expected failure.

## Still open: a market with few held-out users

Its loss cannot be told from noise, and demanding proof of a small loss cost all users 10% with 100 groups. In `test_a_trend_costs_little_in_a_market_with_few_held_out_users`, an expected failure, a market with 3 such users loses 47%.
