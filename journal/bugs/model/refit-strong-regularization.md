# A refit of plays kept a regularization that suited only small steps

Found by an independent tester (a language model).

**Symptom.** After a warm start with `--epochs 2 --learning-rate 0.1 --regularization 10`, the gate passed an NDCG of 0.194 and the job published
0.076.

**Cause.** [The refit](refit-other-schedule.md) raised the learning rate to the default, but kept the regularization.

**Fix.** A refit that raises the learning rate has at most the default regularization, and the model records that value.
That was too narrow: a second tester published 0.092 after a validated 0.197 with `--epochs 1 --regularization 5` alone. The limit now applies after any continued warm start, and that job publishes 0.244.

**Test.** `test_a_refit_is_as_good_as_the_validated_model`.
