# Counts with thousands separators were replaced by 1

Found by an independent tester (a language model).

**Symptom.** A column `listens` that began with "1,470" was ignored.

**Cause.** Only a column of plain numbers could be the missing value column.

**Fix.** Numbers with thousands separators count too, so the job fails and names `--value-column`.

**Test.** The `thousands separators` cases in `tests/cluster/test_tool_outputs.py`, which failed before.
