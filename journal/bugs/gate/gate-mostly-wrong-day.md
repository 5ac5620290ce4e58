# A day with 90% wrong item ids passed the gate (partly open)

Found by an independent tester (a language model).

**Symptom.** Four of four such jobs committed, one at an NDCG of .0135 against a record of .167.

**Cause.** The [allowance for a hard day](gate-hard-day.md) had no bound, and the few correct rows kept the model's multiple of popularity.

**Fix.** The allowance at most doubles the share of the record. Three of the four jobs now fail, and the seasonal days still commit. The scores of a
day with mostly wrong ids equal those of a day with mostly new tracks, so no bound separates all of them.

**Test.** `QualityGateTest.ATenthOfTheRecordFailsDespiteTheMultipleOfPopularity` in `tests/unit/coordinator/quality_gate_test.cc`, which failed before
the fix.

**Open.** A second tester showed that a day with 85% seasonal plays fails again, in two of three seeds. The hard-day test now has a fifth of the record, and
its former case, a tenth, is the expected failure `QualityGateTest.AVeryHardDayPasses`. `tests/cluster/test_gate_open_cases.py` has the seasonal day.
