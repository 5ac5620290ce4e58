# An INPUT that is a link got its target's day

**Found by** an independent tester (a language model).

**Symptom.** The link `day=2027-01-30` to `day=2027-01-01` had the target's day as an INPUT, and its own day below one.

**Fix.** Both readings fit, so an INPUT whose name and target state different times is refused. A link such as `latest` states none.

**Test.** `test_a_link_that_names_another_day_is_refused`.
