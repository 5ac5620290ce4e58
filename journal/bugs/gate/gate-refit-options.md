# An unchanged command counted as changed after a refit

Found by an independent tester (a language model), by reading the code.

**Symptom.** With short-lived items, `--refit` and a low `--learning-rate`, a gated job failed as if its ids had changed their meaning.

**Cause.** The version recorded the refit's learning rate, and the gate compared the job's with that.

**Fix.** Such a version also records `options_before_refit`, which the gate compares.

**Test.** `test_short_lived_items_are_no_changed_input_after_a_core_start` in `tests/cluster/test_gate_fairness.py`, whose case with a learning rate
failed before the fix.
