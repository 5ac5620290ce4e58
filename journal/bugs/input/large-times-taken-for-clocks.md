# Long numeric times among Unix times were dropped as wrong clocks

Found by an independent tester (a language model).

**Symptom.** A part that began with 3,000 `MMddyyyyHHmmss`, Windows or WebKit times and continued with Unix times lost the first rows without a
warning.

**Cause.** Any implausible number counted as a wrong clock, unless it matched a listed format.

**Fix.** Numbers that are centuries after the file's Unix times, in their unit, are another format. A part that starts with them is refused, and so is
a run of them, unless it repeats one placeholder.

Two other inputs of that tester have two readings. NTP seconds are also a clock in 2096, and are dropped. A device that logs its uptime once per
second from 20,000 on writes the same numbers as consecutive day counts, and the job fails and names `--time-format`.

The first version also refused one placeholder at a file's start or after an unset clock, as a second tester showed.

Allowing placeholders then let [one repeated date](repeated-date-taken-for-placeholder.md) pass.

**Since then,** [one format for all rows](../../design/time-formats.md) has replaced this fix.

**Test.** `tests/cluster/test_input_content.py`.
