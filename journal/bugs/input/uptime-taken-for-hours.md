# One device's uptime failed the job

Found by an independent tester (a language model).

**Symptom.** A week of uptime values among Unix seconds was refused as another time format.

**Cause.** Every small number counted as hours since 1970, so one value inside the window decided.

**Fix.** A number counts as hours or minutes only within a year of the window.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
