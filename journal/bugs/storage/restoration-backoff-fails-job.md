# A job failed after an outage of the publication's storage had ended

**Found by** an independent tester, a language model.

**Symptom.** The storage was away for 175 s after the workers had been replaced. A job that was submitted after its return failed on its warm start.

**Cause.** The delay between failed restorations had doubled to 320 s, and a job waits 120 s for a shard.

**Fix.** The backoff applies only while nobody waits. A reader's request brings the next attempt forward to at most 10 s.

**Cost.** One failing read of `model.json` every 10 s while a reader waits.

**Test.** `RestorationTest.AReaderDoesNotWaitForTheBackoffOfAnEndedOutage`.
