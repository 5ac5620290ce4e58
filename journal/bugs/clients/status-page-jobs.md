# The status page made false statements about jobs

Found by an independent tester (a language model).

**Symptom.** It said that a model's last job had failed when a queued job was cancelled before an earlier one committed. A failed first job had no
alert. The captions by version mixed versions, also deleted ones. The expected finish of a core start was up to nine times too far away. After a
change of leader, it showed no missing copies, and gave a stalled job an expected finish.

**Cause.** Jobs were ordered by submission, alerts needed a version, each caption took the last point of its own series, the initialization counted as
epochs, and unknown counts were shown as zero.

**Fix.** Jobs are ordered by their end. An alert needs no version. Captions describe the newest version, or have no value. The status has
`initialization_seconds`, which the page and `--wait` subtract. A new leader says what it does not know yet.

**Test.** The five tests from `TheLastJobIsTheOneThatEndedLast` on in `tests/unit/coordinator/status_page_test.cc`. All failed before the fix.
