# A leader whose clock is ahead fails all jobs (not fixed)

Found by an independent tester, a language model.

**Symptom.** A meta node whose clock was 3 hours ahead failed every unfinished job with `--deadline 7200` as soon as it led. `cluster status` had no warning about the skew.

**Cause.** `JobQueue::EnforceDeadlines` subtracts the time of submission, by an earlier leader's clock, from the current leader's time.

**Possible fix.** Store the elapsed time of each job, measured by the monotonic clock of each leader. The time without a leader would then not count.

**Test.** `KnownIssueTest.ALeaderWhoseClockIsAheadFailsAJobBeforeItsDeadline` expects the failure.
