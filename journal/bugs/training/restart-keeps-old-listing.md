# A new file failed a job that restarted before training

**Found by** an independent tester (a language model).

**Symptom.** "the input has changed" after a slow worker or unequal segments had restarted the ingest.

**Cause.** Only the restart through the list of stored segments cleared the fingerprint.

**Fix.** `BeginAttempt`, which every restart passes, clears it unless the job has trained. An input error during the first replication restarts the attempt, since the ingest had succeeded before.

**Cost.** None.

**Test.** `FaultyMachineTest.ARestartWithEqualSegmentsListsTheInputAgain`.
