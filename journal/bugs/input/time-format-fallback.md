# Any number was a Unix time when no format had been inferred

**Found by** an independent tester (a language model).

**Symptom.** After a part with only a header, a part with text dates or 40 zeros, 20261201 was a time in 1970, so a window kept or
dropped the wrong rows. 17 calendar digits were the year 2612. A pattern with `%V` dated every row 1 January.

**Cause.** One value stood for both "Unix times" and "no evidence", and only one file was sampled. Patterns were checked on 1
January 00:00, which an ignored field reproduces.

**Fix.** Unix times are a format that needs evidence like the others. Each file is sampled and compared with its input. Among Unix
times, a number that starts with a date, or a run of 40 day counts, is a malformed row. A pattern must reproduce a time whose
fields all differ. Refusing every small number was rejected, since logs hold single times from reset clocks; fewer than 40
consecutive day counts inside a file of Unix times cannot be told from those.

**Cost.** Some Unix times in 2033 to 2035, and small numbers with a half-life need `--time-format s`.
Each Parquet split with numeric or text times also reads its file's first page of times.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
