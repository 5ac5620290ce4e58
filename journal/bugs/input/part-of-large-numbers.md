# A part with large numbers as times was dropped

Found by an independent tester (a language model).

**Symptom.** Beside a part with Unix times, one with `yyMMddHHmmss` or ticks gave no rows and no warning.

**Cause.** A sample without a known format counted as agreeing with the input's, and its numbers as wrong clocks.

**Fix.** Such a part has a format of its own, and is refused. So is a run of `yyMMddHHmmss` inside a file.
.NET ticks passed for nanoseconds of 1990, which now need `--time-format ns`.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
