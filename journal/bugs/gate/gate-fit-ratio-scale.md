# A stronger regularization hid permuted ids from the gate

Found by an independent tester (a language model).

**Symptom.** With permuted user ids and `--regularization 10`, a job committed an NDCG of 0.082 against a record of 0.124.

**Cause.** The [ratio of the training scores](gate-item-turnover.md) divides by the new model's scores, which the regularization had shrunk.

**Fix.** The ratio counts only if the hyperparameters are the same, or if [the histories](gate-few-replaced-ids.md) show unchanged ids.

**Test.** `QualityGateTest.TheFitRatioExcusesALossOnlyWithTheSameHyperparameters`.
