# A list that ends in Ctrl-Z, or that changes while it is read

A tester found both after local lists were first read in blocks.

1. **A final 0x1A became a part of the last text id,** so that user was trained without a warning, as in 0.6.0. `copy a+b` appends that byte on Windows.
   The entry's reading without invisible characters knew only four of them, and the names of groups had a list of their own.
   One function now removes all control characters and the common marks without width, so the job is refused if the log has the id without them.
   Tests: `test_an_entry_that_would_miss_its_id_is_refused[control-character]`, and a case of `test_group_items.py`. Ctrl-Z itself is [now ignored](log-ends-in-ctrl-z.md).
2. **Any change of the list's time during its passes failed the job,** also a `touch`. With 4M ids, 4 of 4 runs failed, where 0.6.0 committed 3 of 4.
   Only the first reading now compares the size and time, as in 0.6.0. It records a hash of every 64 KiB, which the later passes compare, and they ignore appended lines.
   A list whose entries change before every worker has opened it still fails the job with a clear error, as a changed log does.
   Test: `IdListTest.AnOpenListIgnoresANewModificationTimeAndAppendedLines`. The edit in `AnOpenListSurvivesItsReplacementAndDetectsAnEdit` was an append, and now keeps the size.
