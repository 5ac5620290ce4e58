# No alert fired when all meta nodes were down

Found by an independent tester, a language model.

**Symptom.** With every meta node stopped, none of the documented alerts had a sample.

**Cause.** Only meta nodes export `dsgd_is_leader`. Without them, `sum(dsgd_is_leader) < 1` is an empty vector.

**Fix.** The alert is `absent(dsgd_is_leader == 1)`, which fires if every sample is 0 and if there is none. It costs nothing. It was not run in Prometheus.

**Test.** `test_the_alert_for_a_missing_leader_needs_no_sample` checks the documented expression.
