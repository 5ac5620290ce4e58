# An urgent job changed the warm start of an earlier one

**Found by** an independent tester (a language model).

**Symptom.** A later job of a model with a higher priority passed a queued job that warm-starts from that model. The queued job then started from version 2 instead of 1.

**Cause.** [The design](../../design/priorities.md) ordered a job after the earlier writers of its source, but not a writer after the earlier readers. The manual promised both.

| Option | Result |
|---|---|
| The earlier job inherits the priority, as the manual said | Tried. A second tester showed that one queued trial made the nightly job wait for a whole sweep and miss its deadline, and that a trial which waits for dead workers blocked it |
| The earlier job reserves the newest version just before a later job replaces it, or leaves a candidate that a promotion could | Chosen |

**Fix.** The queued job gets the version, and so the bits, that the order of submission gives it, and the urgent job waits for nothing.

**Cost.** Retention keeps that version until the queued job ends, and the job no longer follows a later rollback.

**Test.** `Priority.AQueuedJobKeepsItsWarmStartWhenAJobOfThatModelPassesIt`.
