# A row was taken for a repeated header

**Found by** an independent tester (a language model).

**Symptom.** The row `Listener,Song`, or the values `user` and `track` in other columns, failed the job. `_User_,Track` was dropped.

**Cause.** Names were matched without regard to the rest of the row, or to what the file's ids look like.

**Fix.** If the sampled ids include words, a row is data if it has a number or date that the header lacks, and moves no name.

**Cost.** Without such a field, `Listener,Song` is refused; see `second-header-among-words.md`.

**Test.** `tests/cluster/test_input_content.py`.
