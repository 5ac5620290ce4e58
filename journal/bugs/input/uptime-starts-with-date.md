# An uptime whose digits began with a date failed the job

Found by an independent tester (a language model).

**Symptom.** A log of Unix milliseconds with unset clocks failed, although its window excluded those rows.

**Cause.** Any number whose first 8 digits are a date was refused.

**Fix.** It is refused only if the window includes one of its two readings.

**Test.** `test_an_uptime_that_starts_with_a_date_matters_only_at_the_window` in `tests/cluster/test_tool_outputs.py`, which failed before.
