# A refit with default options failed the following nights

Found by an independent tester (a language model).

**Symptom.** With `--epochs 3 --regularization 2`, a warm start and `--refit`, each job failed from the third night on.

**Cause.** The version's refit [had the default regularization](../model/refit-strong-regularization.md), and the next validated model lost 15 to 19%
against it.

**Fix.** If the job's options are unchanged and the version's refit replaced them, the recorded metric decides.

A second tester showed that the first fix also excused a job without `--refit`, whose model was 12 to 21% worse. The job's own refit must replace the same options.

**Test.** `QualityGateTest.TheRecordDecidesIfTheRefitReplacedTheOptions` in `tests/unit/coordinator/quality_gate_test.cc`, which failed before the
fix.
