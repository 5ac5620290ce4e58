# A file that started with unset clocks failed a job without --since

Found by an independent tester (a language model).

**Symptom.** 60 small times at the start of a file of Unix times were refused as another format. Release 0.4.0 read the file correctly.

**Cause.** Before a file's first Unix time, nothing closes an open window, so each small number matched as hours since 1970.

**Fix.** A count of hours or minutes matches only if it gives a time from 1980 to 2049. A leading run of uptimes from one to eight days still has that
second reading, and needs `--time-format s`.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
