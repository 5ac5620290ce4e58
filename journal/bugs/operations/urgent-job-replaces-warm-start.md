# An urgent job changed the warm start of an earlier one

**Found by** an independent tester (a language model).

**Symptom.** A later job of a model with a higher priority passed a queued job that warm-starts from that model. The queued job then started from version 2 instead of 1.

**Cause.** [The design](../../design/priorities.md) ordered a job after the earlier writers of its source, but not a writer after the earlier readers. The manual promised both.

**Fix.** Both are conflicts, so the earlier job inherits the priority. The conflict ends once the job has a version, since that is pinned: a running job is still suspended.

**Cost.** A night waits for queued jobs that start from its model's newest version. `--warm-start MODEL@VERSION` avoids that.

**Tests.** `Priority.AQueuedJobIsNotPassedByOneThatReplacesItsWarmStart`, and `JobOrderTest.AJobFollowsAnEarlierOneThatWarmStartsFromItsModel`, which replaces the test of the opposite order.
