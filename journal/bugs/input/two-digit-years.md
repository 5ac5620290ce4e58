# `yyMMddHHmm` was read as Unix time

**Found by** an independent tester (a language model).

**Symptom.** 2512301800 was a time in 2049, so `--since` kept every row.

**Cause.** Such digits of 2010 to 2025 are plausible Unix times.

**Fix.** A sample that is valid in both formats needs `--time-format`. A few seconds of real Unix times are so about once in 200 by chance,
so digits before 2019 count only if they span 10 different hours.

**Cost.** Some Unix times from 2030 on need `--time-format s`. A dense log of such digits from 2010 to 2018 is still misread.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
