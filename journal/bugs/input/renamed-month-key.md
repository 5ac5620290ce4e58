# A missing file under a renamed month key counted as expired

Found by an independent tester (a language model).

**Symptom.** A lost file of `year=/mon=/day=` was ignored if older partitions had `month`.

**Cause.** Its partition was dated January 1, and ended at the next partition that had a month.

**Fix.** A partition ends only at one that has the same keys.

**Replaced** by [a rule without inferred dates](sink-with-unrelated-date.md).
