# A job discarded its checkpoint if workers returned late

Found by an independent tester (a language model), by reading. The simulator reproduced it.

**Symptom.** All workers stopped, one returned after 3 s and the others after 70 s. The job restarted from epoch 0, although every disk was intact.

**Cause.** A restart waited for a checkpoint for its training time, or 10 s if that was less, and then forgot it, even if it went on to wait for the same workers' segments.

**Fix.** While workers are missing and no checkpoint is readable, it waits at least 90 s, like any restart that discards epochs. Time without any worker does not count.
The unreadable checkpoint is kept until training starts. If it returns while the job lists or loads its segments, or before a further attempt, the job resumes from it.

The first version added those 90 s to the 120 s for a lost version, so simulator seed 194 exceeded its bound on the time to a final state. The two waits now overlap.
It also left `Checkpointer` with a reference to the dropped checkpoint, which failed the job in 3 of 1,500 seeds (`WorkerRestart.AJobCommitsWithoutACheckpointThatStaysUnreadable`).

**Cost.** If the checkpoint is lost for good, a short job restarts up to 80 s later.

**Tests.** `WorkerRestart.AJobKeepsItsCheckpointIfMostWorkersReturnLate`, and `ACheckpointThatReturnsBeforeTheLoadIsResumed` and `TheWaitsForACheckpointAndAVersionOverlap` in `AttemptControllerTest`.
