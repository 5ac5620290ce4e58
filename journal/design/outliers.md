# Outliers

## Problem

Release 0.3.0 clipped up to 5% of the values on either side if they lay beyond a gap of 10 times the range of the others
([warm-start.md](warm-start.md#outliers)). The distribution alone cannot tell a code such as -999 from the prices of a few
expensive items, or from the weight 20 of a purchase beside 1 and 2.

## Decision

A distant cluster is kept if its users or its items predict it. For each member, ingest takes the share of members among the
other values of its row. The sum must exceed that of a random placement by 4 standard deviations. That alone would keep any
code that is slightly more frequent for some users of a large input, so the root mean square of what remains unpredicted must
also be within 10 ranges. Values of fewer than 5 users are always clipped, as is one constant that fills its users' rows.

The sums are integers, so they do not depend on the workers. They travel in existing rounds, and cost nothing without a distant cluster.

Validation RMSE at rank 16, on 200,000 generated ratings with replaced values (`bench/outlier_values.py`). The last two
rows are validated on the original values.

| Values | Item means | 0.3.0 | Now |
|---|---|---|---|
| 3% of the items near 1,000, the rest near 20 | 18.5 | 211.7 | 17.6 |
| 1, 2 and 20 by the rating | 3.14 | 3.16 | 2.94 |
| 1, 2 and 20 by a product of factors without biases | 3.18 | 3.14 | 2.72 |
| 1, 2 and 20 at random | 3.23 | 3.27 | 3.27, clipped |
| 1% are -999 | 11.5 | 0.576 | 0.576, clipped |
| All values of 10 users are -999 | 5.29 | 0.614 | 0.614, clipped |

The first version had no rule for the last row. It kept those values, which a user's bias predicts, and the RMSE of the other users was 65.

## Not built

- **Clipping residuals during training.** It would use the whole model, but the scale of the values must be fixed before the
  first epoch, and one value of 2^100 would set it.
- **Comparing with the validation values.** Validation inputs must not change what is trained.

Codes that are frequent, or that their items explain, were [handled later](../bugs/model/frequent-codes.md). Unpredictable values such as the random 20s [now fail the job](../bugs/model/real-values-clipped.md).
