# A row was taken for a repeated header

**Found by** an independent tester (a language model).

**Symptom.** The row `Listener,Song`, or the values `user` and `track` in other columns, failed the job. `_User_,Track` was dropped.

**Cause.** Names were matched without regard to the rest of the row, or to what the file's ids look like.

**Fix.** If the sampled ids include words, a row is data if it has a number or date that the header lacks, or if it is valid data that
neither repeats the user column's name nor moves a name.

**Cost.** Among such ids, without a value column, a second header with other names in the same order is one more row.

**Test.** `tests/cluster/test_ordinary_inputs.py`.
