# One device's uptime still failed the job

Found by an independent tester (a language model).

**Symptom.** After [the first fix](uptime-taken-for-hours.md), 12 of 40 devices with a day of consecutive rows failed a job with a window of 28
days.

**Cause.** Uptimes of 2 to 20 hours are all valid day counts or spreadsheet dates, and one value inside the window decided.

**Fix.** A run is ambiguous only if its other reading puts two rows on equal or adjacent days of the window. The first fix required equal days, and a second
tester showed that it dropped a log with one row per user and day.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
