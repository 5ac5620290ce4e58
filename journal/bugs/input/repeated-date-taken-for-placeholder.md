# One repeated date among Unix times was dropped as a placeholder

Found by an independent tester (a language model).

**Symptom.** Fifty rows with the time `12022026000000` (`MMddyyyyHHmmss`), before or after Unix times, were left out of a window that contains that date.

**Cause.** A run of one repeated, implausible number counted as a placeholder. Dates that end with the year were recognized only without a time of day.

**Fix.** They are also recognized with minutes or seconds, so such a run is refused if its year overlaps the window.

**Open.** Without its leading zero, a date can equal a plausible Unix time: `2122026000000` is also milliseconds in 2037, and no rule can tell the two apart
(`unpadded_date_as_milliseconds`, an expected failure).

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
