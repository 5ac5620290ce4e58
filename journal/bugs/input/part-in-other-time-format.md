# A part in another time format was dropped

**Found by** an independent tester (a language model).

**Symptom.** Beside Unix seconds, a part with hours since 1970, `mmddyy`, or spreadsheet dates and one placeholder was read as times in 1970.

**Cause.** To accept a part of unset clocks, the check required every number to have one of a few formats.

**Fix.** A part whose inferred format differs is refused. Inside a file, the format of most numbers of a run decides, and hours and minutes count.

**Cost.** A part of unset clocks needs `--time-format s`. Inside a file of Unix times, a run in an unlisted format still passes for unset clocks.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
