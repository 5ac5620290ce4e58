# A missing file in the window was taken as expired

**Found by** an independent tester (a language model).

**Symptom.** A job trained without a lost file of `date=2026-12-03/hour=00`, of a weekly partition, or of `year=/month=/day=`.

**Cause.** The value 0 was a time in 1970, each partition lasted a day, and the oldest undated files counted as expired.

**Fix.** Only calendar dates count, a partition lasts until the next date of its key, and an undated missing file is an error.

**Cost.** A sink with retention needs a file list if it is undated, or if its first remaining partition starts after `--since`.
A partition date is still assumed to describe the time column.

**Replaced** by [a rule without inferred dates](sink-with-unrelated-date.md).
