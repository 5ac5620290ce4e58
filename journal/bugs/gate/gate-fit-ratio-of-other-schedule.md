# An unchanged command failed the gate on short-lived items

**Found by** an independent tester (a language model). With `--learning-rate 2`, every gated night failed as a changed input. With `--refit` and a core start or `--epochs 4`, every night after a missed one did.

**Cause.** The [ratio of the training scores](gate-fit-ratio-scale.md) excuses an aged version only if both models trained alike. Plays record a learning rate above 1 as 1,
so the first job counted as changed. In the second, the version's refit really has another schedule than the validated model, and another scale of scores.

**Fix.** The gate compares the learning rates in effect. The fit is now (sum of scores)^2 / (sum of squared scores), which no scale changes.
The ratio, which must reach 0.9, on the generated log, Last.fm 2k and ml-latest-small at rank 16:

| The job has | Right ids, before | Now | 30% of the users permuted, before | Now | All permuted, now |
|---|---|---|---|---|---|
| The version's schedule | .99-1.00 | .99-1.00 | .75-.82 | .77-.84 | .30-.44 |
| A core start | .83-.90 | 1.02-1.05 | .62-.75 | .81-.87 | .32-.45 |
| 4 epochs | .91-1.02 | 1.08-1.14 | .67-.85 | .87-.94 | .34-.48 |

**Cost.** With `--refit` and few epochs, a permutation of 30% can pass. A learning rate or regularization that the version's refit has replaced still counts as changed.

**Test.** `test_short_lived_items_are_no_changed_input` and `test_short_lived_items_are_no_changed_input_after_a_core_start` in `tests/cluster/test_gate_fairness.py`.
