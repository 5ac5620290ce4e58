# A core start passed the gate with a worse model

**Found by** an independent tester (a language model). After warm starts with `--refit --regularization 2`, a job with a core start committed a model that was 15 to 24% worse.

**Cause.** The gate [excuses options that the job's refit will replace](gate-refit-with-other-options.md), and predicted that with its own, wrong copy of the refit's rule.

**Fix.** It reads the options of the planned refit, so it also sees a warm start that was discarded. The tester's three jobs fail. There is no cost.

**Test.** `test_only_a_refit_that_replaces_the_regularization_excuses_it` in `tests/cluster/test_gate_fairness.py`.
