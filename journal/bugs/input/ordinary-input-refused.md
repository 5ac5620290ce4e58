# Checks for ambiguity refused input with one reading

**Found by** an independent tester (a language model).

**Symptom.** Errors for a part that starts with an ISBN ending in X, `1 | 2 | 3`, `1|2|3,5`, a string column `app_version`, the partition
`product=music` beside the column `item`, and zero-padded Unix times. `--since 1971-01-01` warned about timestamps of 2026.

**Cause.** Each check counted a reading that no writer produces. That of the first row ran on every part, so its false alarms added up.

**Fix.** Those readings no longer count. One unusual id suggests a header only in the file that gives the layout.

**Cost.** A title with a number in a later part without a header may be read as a row.

**Test.** `tests/cluster/test_input_content.py`.
