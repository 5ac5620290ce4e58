# Four recorded results were misleading

**Found by** an independent tester (a language model). None of the fixes has a cost.

| How it showed | Cause | Fix |
|---|---|---|
| Equal digests had different `model.json` | The gate's warnings, with a version number, were stored in the model | They are only in the job's status |
| A validation RMSE of 1e7 was reported as 4,693 | Its fixed-point sum saturated | Such values are [clipped](gate-held-out-codes.md); with `--outliers keep` the job fails |
| Plays recorded a learning rate above 1, or one that two epochs never use | The option was copied | The effective rate is recorded |
| A validation input of training pairs gave no metric and no reason | Nothing checked for that | A warning has the counts |

**Test.** `tests/cluster/test_recorded_results.py`.
