# One held-out code blinded the gate

**Found by** an independent tester (a language model). With a single -999 among the validation rows both RMSEs were 10.6, and a model that was 26% worse passed.

**Cause.** Only training values were clipped.

**Fix.** Ingest also clips held-out values that are over three ranges from the training values, and warns. Nearer ones stay, so clean data keeps its metric.

**Cost.** On such data the job's RMSE differs from that of `dsgd evaluate`.

**Test.** `test_a_held_out_code_does_not_hide_a_regression` in `tests/cluster/test_gate_fairness.py`.
