# Retention on a streaming sink failed every job

**Found by** an independent tester (a language model).

**Symptom.** With the time in a column, a deleted partition before `--since` was an error.

**Cause.** Missing files were compared with the window only if `--time-column` was a partition key.

**Fix.** A missing file is dated by its innermost partition value that is a date. Without one, a job with `--since` takes it as expired
if no older file of its directory remains. An unfinished file is dated only by the key that `--time-column` names, since another date may be that of an export.

**Cost.** With `--since` and undated partitions, the loss of a directory's oldest files goes unnoticed, as in a plain directory.

**Test.** `tests/cluster/test_ordinary_inputs.py`.
