# A missing file of an unknown month was dated to January

Found by an independent tester (a language model).

**Symptom.** A job trained without a lost file of `year=2026/mon=12/day=03`.

**Cause.** The month defaulted to 1 while the day was used, so the partition seemed to end before the window.

**Fix.** Without a month, a partition lasts its whole year.

**Replaced** by [a rule without inferred dates](sink-with-unrelated-date.md).
