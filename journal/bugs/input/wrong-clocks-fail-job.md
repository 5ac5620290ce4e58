# Unset clocks outside the window failed a job

**Found by** an independent tester (a language model).

**Symptom.** 40 consecutive times of 1970, or a later part that started with such times, were taken for a change of format.

**Cause.** The check did not ask whether the other reading would change the result.

**Fix.** A run is ambiguous only if most of its numbers have one other format, and that puts one in the window. An open side of the
window ends a year from the preceding Unix time. A file that starts with small times is sampled again after up to 4,000 rows.

**Cost.** A part that has only such times needs `--time-format s`; see `part-in-other-time-format.md`.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
