# The new trend and its exponent lose against 0.6.0 on some logs

**Open.** Found by a tester after [the fix for new releases](no-new-releases.md), on generated logs with five markets and daily releases, with `--refit`.
The figures are the next day's NDCG@10 over that of 0.6.0, for two seeds.

| Log | Ratio | Control | Likely cause, not confirmed |
|---|---|---|---|
| 50,000 users in 100 groups | 0.90, 0.91 | 0.99 without `--user-groups` | Each group must prove a small loss, and noise rejects an exponent in one of many |
| One item takes 5% of the plays from the held-out day on | 0.75, 0.79; 0.91 with 170,000 users | 0.99, 1.00 without it | A hit's trend saturates. If the hit ends after a day, the ratio is 1.12 |
| 30 items take 20% of one market's plays on the held-out day only | 0.67, 0.78 in that market; none with 170,000 users | 1.00, 0.99 without them | The held-out day's part of the committed trend is not validated |
| 1,000 users, the worst 2 of 18 seeds | 0.85, 0.87 | 1.04, 1.03 with the exponent 0.75 | A higher exponent needs a gain of two standard errors |

On `synthetic:` logs of 50,000 and 100,000 users, 100 groups lowered the validated NDCG@10 by 1, 5, 21 and 25% against the same job without groups.
No loss was found without releases, with holdouts of 3 and 7 days, weekends, holidays or a market's launch (mostly one seed each).

**Test.** `test_many_small_groups_cost_no_quality` in `tests/cluster/test_trends.py` is an expected failure for the first row. The others have none.
