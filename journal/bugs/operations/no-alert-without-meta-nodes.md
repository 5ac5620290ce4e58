# No alert fired when all meta nodes were down

Found by an independent tester, a language model.

**Symptom.** With every meta node stopped, none of the documented alerts had a sample.

**Cause.** Only meta nodes export `dsgd_is_leader`. Without them, `sum(dsgd_is_leader) < 1` is an empty vector.

**Fix.** The alert is `absent(dsgd_is_leader == 1)`, which fires if every sample is 0 and if there is none. It costs nothing.
Three more alerts were rewritten. That for a missed night had no sample for a model that was deleted or never committed. Those for missing copies and lost versions restarted their 10 minutes with each
new leader, whose `instance` label differs, and fired on every day without workers.

**Test.** `test_alerts.py` evaluates the manual's table with `promtool`.
