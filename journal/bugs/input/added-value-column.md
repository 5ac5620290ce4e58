# A value column that was added after the window's files trained as 1

**Found by** an independent tester (a language model).

**Cause.** The layout came from the files, which lack a column that their Delta or Iceberg table has gained since. In the table those rows are null, which plain Parquet refuses.

**Fix.** If no file has a value column but the file list's `columns` name one, the job is refused and names `--value-column none`.

**Test.** `test_a_value_column_that_only_the_table_has_is_null`.
