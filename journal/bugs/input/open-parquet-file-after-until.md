# An open Parquet file after --until failed the job

Found by an independent tester (a language model).

**Symptom.** Polars keeps the partition key in its files. A file of today's partition that had no footer yet failed a job that ended yesterday.

**Cause.** If the time is a column, every file is read, and only empty files and those named as incomplete were excused.

**Fix.** A Parquet file without a footer is left out if the key of its partition is the newest and is from `--until` on. That costs a read per file of
that partition. If the key has another name than the time column, nothing shows that they are related, and the error names the file.

**Test.** `test_a_parquet_file_without_a_footer_matters_only_before_until` in `tests/cluster/test_time_window.py`, which failed before.
