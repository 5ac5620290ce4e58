# An unchanged command failed the gate on short-lived items (partly open)

**Found by** an independent tester (a language model). With `--learning-rate 2`, every gated night failed as a changed input. With `--refit` and a core start or `--epochs 4`, every night after a missed one did.

**Cause.** The [ratio of the training scores](bug-gate-fit-ratio-scale.md) excuses an aged version only if both models trained alike. Plays record a learning rate above 1 as 1,
so the first job counted as changed. In the second, the version's refit really has another schedule than the validated model, and probably another scale of scores.

**Fix.** The gate compares the learning rates in effect.

**Open.** The second job still fails, and must run once without `--max-regression`. No fix was built. It needs a measure of fit that does not depend on the scale;
trusting the present ratio across schedules is what let permuted ids pass.

**Test.** `test_short_lived_items_are_no_changed_input`, and the expected failure `test_short_lived_items_are_no_changed_input_after_a_core_start`, in `tests/cluster/test_gate_fairness.py`.
