# The codes -98 and -99 together failed a job

Found by an independent tester (a language model).

**Symptom.** Beside ratings from 0.2 to 1, the job asked for `--outliers`, although each code alone was clipped.

**Cause.** Together they are wider than the scale, so they did not count as constants.

**Fix.** Two adjacent [codes](real-values-clipped.md) count as one.

**Test.** `test_two_adjacent_codes_are_clipped` in `tests/cluster/test_large_damage.py`, which failed before the fix.
