# Open: PyArrow can read an empty table while its directory is replaced or deleted

**Found by** the measurement in [publishing.md](../../design/publishing.md#readers), and for retention by an independent tester (a language model).

**Cause.** PyArrow reads a directory's names, looks each up by path, and silently skips those that are missing. glibc also reports a deleted directory as an empty one.

**Why no writer can fix it.** Keeping the old directory does not help, as measured there, because the lookups use the path. An old name at the new path is either missing, and skipped,
or present, and then new readers list it too and fail or mix two models. What could be removed is the exchange that changes nothing
([entry](republication-replaces-version.md)). dsgd and `load_factors` open parts by name and are not affected. Other readers should use `{version}` with at least two retained versions,
or compare the row count with `model.json`.

**Test.** `test_a_reader_of_a_removed_model_gets_a_whole_table_or_an_error`, an expected failure, stops the reader after `opendir`.
