# An uptime whose digits began with a date failed the job

Found by an independent tester (a language model).

**Symptom.** A log of Unix milliseconds with unset clocks failed, although its window excluded those rows.

**Cause.** Any number whose first 8 digits are a date was refused.

**Fix.** It is refused only if the window includes one of its two readings.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
