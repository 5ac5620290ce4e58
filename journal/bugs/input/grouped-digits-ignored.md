# Counts with thousands separators were replaced by 1

Found by an independent tester (a language model).

**Symptom.** A column `listens` that began with "1,470" was ignored.

**Cause.** Only a column of plain numbers could be the missing value column.

**Fix.** Numbers with thousands separators count too, so the job fails and names `--value-column`.

**Test.** `tests/cluster/test_input_content.py`.
