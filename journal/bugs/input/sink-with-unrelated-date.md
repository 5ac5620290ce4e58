# Open: a lost file under an unrelated date counts as expired

Found by a developer (a language model).

**Symptom.** A streaming sink was partitioned only by a date such as `signup`. With `--since`, the job trained without a committed file that was
missing.

**Cause.** A missing file has no rows to show its times, so its partition's date stands for them.

**Fix.** Open. Refusing every missing file was tried, and [failed each sink with retention](sink-retention.md). Requiring that no older partition
remains would fail a sink whose late rows expire after those of newer partitions.

**Test.** `test_a_missing_file_under_an_unrelated_date_is_refused` in `tests/cluster/test_ordinary_inputs.py`, which is expected to fail.
