# Retention on a streaming sink failed every job

**Found by** an independent tester (a language model).

**Symptom.** With the time in a column, a deleted partition before `--since` was an error.

**Cause.** Missing files were compared with the window only if `--time-column` was a partition key.

**Fix.** A missing file is dated by its partition values; see `missing-file-misdated.md`. An unfinished file is dated only by the key that `--time-column` names, since another date may be that of an export.

**Cost.** A sink with retention and undated partitions needs a file list.

**Replaced** by [a rule without inferred dates](sink-with-unrelated-date.md).
