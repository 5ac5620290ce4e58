# A lost file under an unrelated date counted as expired

Found by a developer (a language model).

**Symptom.** A streaming sink was partitioned only by a date such as `signup`. With `--since`, the job trained without a committed file that was
missing.

**Cause.** A missing file has no rows to show its times, so its partition's date stands for them.

**Fix.** Only the key that `--time-column` names dates a file. This replaces the rules of [three](missing-file-misdated.md) [earlier](missing-file-dated-january.md)
[fixes](renamed-month-key.md). Requiring that no older partition remains would fail a sink whose late rows expire after those of newer partitions.

**Cost.** A [sink with retention](sink-retention.md) needs its partition key as `--time-column`, or its remaining partitions as inputs.

**Test.** `sink without signup=2020-01-01/a` in `tests/cluster/test_input_files.py`.
