# A Parquet part with numbered columns was read in another order

Found by an independent tester (a language model).

**Symptom.** Beside a part with the columns item, user and plays, one with 0, 1 and 2 had its users trained as items.

**Cause.** Layouts were compared by index only between CSV files.

**Fix.** They are also compared if a Parquet file has no names.

**Test.** `tests/cluster/test_input_content.py`.
