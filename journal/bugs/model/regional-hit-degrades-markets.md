# A hit in one market degraded the others

**Found by** an independent tester (a language model). After 30% of the largest market had played a new album, the job chose the exponent 1. The other markets lost 30% of their NDCG@10, and no check failed.

**Cause.** A hit got the same trend as a rare release of its age, although its scores were already high, so even its scores for other tastes reached the top. The exponent was chosen on the mean of all users, and the gate saw groups only without trends.

**Later change.** [A limit of the scale and another test of the groups](trend-regressions.md) have replaced the first two parts.

**Fix.**
- The trend saturates with the item's pair count. That also bounds a hit of the held-out day, which no validation sees.
- An exponent is rejected unless each group, and all users outside each group, lose under 10% with 1.5 standard errors added. The second rule covers markets that are too small to judge alone.
- The check `trend:GROUP` compares each group's served metric with that at the exponent 0. It matters for an explicit exponent.

In the tester's case the exponent is now 0.5, the other markets have 1.00 of their NDCG (0.95 to 1.10 singly), and none of their entries is the album.

**Cost.** Hits need higher exponents, so the job now tries up to 1.5. With an album that only one group's tastes predict, that group gained 2.6 and 11 times in two generated logs, against 2.2 and 13 before.
The real logs of [the design](../../design/item-trends.md) were not available, so MovieLens's gain is not confirmed. An explicit `--trend-exponent` now scales hits less.

**Tests.** `test_a_hit_in_one_market_does_not_degrade_the_other` and `test_the_gate_refuses_an_exponent_that_harms_a_group` in `tests/cluster/test_trends.py`; `ExponentChoiceTest`.
