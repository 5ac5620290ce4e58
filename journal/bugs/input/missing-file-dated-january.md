# A missing file of an unknown month was dated to January

Found by an independent tester (a language model).

**Symptom.** A job trained without a lost file of `year=2026/mon=12/day=03`.

**Cause.** The month defaulted to 1 while the day was used, so the partition seemed to end before the window.

**Fix.** Without a month, a partition lasts its whole year.

**Test.** `sink without year=2026/mon=12/day=2/a` in `tests/cluster/test_ordinary_inputs.py`.
