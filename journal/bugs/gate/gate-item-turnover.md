# Short-lived items failed the gate on every night

**Found by** an independent tester (a language model). With items that live for 7 days, one missed night failed all later jobs as a changed input. Without `--refit`, every gated job failed.

**Cause.** The [check for a changed input](gate-changed-input.md) took any large loss of the version's NDCG as evidence, but age causes that too.

**Fix.** The comparison also scores the job's training pairs whose ids both models have. If the version's [fit](gate-fit-ratio-of-other-schedule.md) is at least 90% of the new model's, the ids have kept their meaning.

**Cost.** Two dot products per sampled training pair. After a gap longer than the items' lifetime, the version knows no validation row and the job still fails, as in 0.4.0.

**Test.** `test_short_lived_items_are_no_changed_input` in `tests/cluster/test_gate_fairness.py`.
