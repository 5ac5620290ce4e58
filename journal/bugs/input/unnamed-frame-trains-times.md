# A frame without column names had its times trained as play counts

Found by an independent tester (a language model).

**Symptom.** `read_csv(header=None)` of users, items and times trained, although the file itself is refused.

**Cause.** Only the CSV reader checked a value column that was chosen by its position.

**Fix.** The Parquet reader, which reads frames, shares that check.

**Test.** `test_unnamed_times_are_not_values` in `tests/cluster/test_python_package.py`, which failed before.
