# `cluster remove` failed a job that awaited only trained pairs

**Found by** an independent tester (a language model).

**Symptom.** Removing the dead workers after more than 2 minutes failed the job without a candidate. Its waiting reason had advised that command, and named a timeout of an hour instead of 15 minutes.

**Cause.** Two timeouts covered one wait. That of a version's shards counted from the start of the wait, and that of the pairs from the removal.

**Fix.** While only the pairs are missing, the timeout of the shards does not apply, and the waiting reason names the pairs.

**Cost.** None.

**Test.** `RestorationTest.RemovingADeadWorkerFailsNoJobThatAwaitsTrainedPairs`.
