# An input of exactly the window failed on a weekend

**Found by** an independent tester (a language model). The paired scores were .1045 and .1046, but Friday's recorded .1144 decided.

**Cause.** Any unreadable expired day made the record decide, and a day with fewer rows has a lower NDCG.

**Fix.** The record decides only if the paired regression plus the expired share of the rows exceeds the limit. For a day with fewer rows it is lowered as the NDCG of popularity fell, at most in proportion to the rows.

**Cost.** The bound is an estimate: on Last.fm, one expired day of 7 hid a regression of 14%.

**Test.** `DeletedDaysDoNotFailADayWithFewRows` in `tests/unit/coordinator/quality_gate_test.cc`.
