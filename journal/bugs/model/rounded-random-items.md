# Compact rows lost markets without hits

**Found by** an independent tester (a language model), and [left open](five-epochs-lose-markets.md) in 0.6.0: with defaults, a market of equally popular tracks got few of them, and at full precision nearly all.

**Cause.** The first user epoch read the random items with 2 or 3 bits, and the first item epoch then cancelled each item's *unrounded* row. The rounding error stayed in the item.
An item's own row is several times stronger than its market's mean, so that error was as large as the signal.

**Fix.** The first epoch replaces each random item by the signs of its whitened factors, which 1 bit represents exactly. Users then contain the very row that is cancelled.

[Sketches](../../design/user-epoch-bytes.md) have since replaced the signs.

**Cost.** Two Hadamard transforms per item. That epoch sends 20 bytes per item instead of 36 or more.

**Test.** The third market of `tests/cluster/test_regional_market.py`, which had 0.06% and now has 57%.

## Options

Share of own tracks in the top 10, beside 205M generated plays, one run each. A has 1% of the users and 8,000 equally popular tracks; B 0.2% and 4,000 nearly so; C 5% and 40,000, without any play of a global hit.

| Option | A | B | C | Overall NDCG@10 |
|---|---|---|---|---|
| Release 0.6.0 | 88% | 40% | 18% | .0820 |
| `--item-precision full` | 91% | 97% | 100% | .0821 |
| No rounding in item epochs | 87% | 37% | 37% | .0819 |
| 3 bits in every user epoch | 88% | 69% | 74% | .0823 |
| 7 bits in epoch 3 only | 90% | 65% | 79% | .0822 |
| 7 bits in epoch 1 only | 90% | 91% | 99% | .0822 |
| **Signs in epoch 1** | 92% | 89% | 95% | .0820 |
| `--epochs 6`, which is unchanged | 64% | 0% | 0% | .0819 |

With another seed, which was not used for the choice, A, B and C went from 93, 43 and 19% to 95, 77 and 99%. With 26,000 other items, where the default is six epochs at full precision, they have 88, 90 and 100%.

**One reported case was no error.** If C also gives 2% of its plays to 100 global hits, it gets those hits at any precision. A user plays each with a probability of .01, and each own track with .004.
