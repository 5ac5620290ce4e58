# Sampled items degraded markets of light users

**Found by** an independent tester (a language model), before the release. With defaults, two markets of users with 10 plays had under 0.95 of 0.6.0's NDCG@10, beside a dense market in which 10 hits have 40% of the plays.

**Cause.** User epochs [sample the items](../../design/user-epoch-bytes.md) that are shorter than twice the prior. Hits lengthen the prior, and a user with few plays cannot average the sampling error.
The samples before the last epoch did most of the harm, probably because the next item epoch finds each item's error in its users.

**Fix.** Before the last epoch, only items under half the prior's norm are sampled.

**Cost.** Those epochs send up to four times as many of the short items (calculated). The last epoch is unchanged.

**Test.** `tests/cluster/test_light_market.py`. Compact items had 0.83 to 0.90 of the NDCG@10 of full precision, and now have 0.99 to 1.00 (four seeds).

## Options

NDCG@10 of 3,000 users in each light market, with 319,000 items and default options. Means of two or three seeds.

| Ratio to the prior: earlier epochs, last epoch | 16M pairs, 8 epochs | 24M pairs, 5 epochs |
|---|---|---|
| Release 0.6.0 | .0143, .0194 | .0150, .0183 |
| 2, 2 | .0126, .0166 | .0146, .0187 |
| 2, none | .0123, .0171 | |
| None, 2 | .0139, .0192 | |
| 1, 1 | .0137, .0206 | |
| **0.5, 2** | .0139, .0191 | .0161, .0199 |
| 0.5, 1 | .0141, .0191 | |
| 0.5, 0.5 | .0142, .0192 | .0159, .0202 |
| No samples | .0142, .0192 | |
| 2, 2, without the [tail's rounding](../../design/item-tail.md) | .0135, .0193 | |

**Open.** A log of 20,000 users that is forced to five compact epochs has 0.93 in its largest light market, with or without samples (six seeds). It has 0.97 without slices, and 1.00 without slices, sketches, samples and the tail's rounding.
Default options train that log at full precision. With 24M pairs, removing the slices gained 6% in the light markets, which were already above 0.6.0.
