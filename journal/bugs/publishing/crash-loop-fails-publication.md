# One worker in a crash loop failed a publication

**Found by** an independent tester (a language model) as a lead, and reproduced in the simulator.

**Symptom.** The first worker crashed in each of the five attempts, and the publication failed.

**Cause.** The first worker gets every PREPARE and COMMIT task, and its crash ends the attempt. The next attempt chose it again.

**Fix.** A worker whose failure ends an attempt is left out of that transfer's later attempts, as after an error.

**Cost.** After one such crash, other workers write that worker's stripes.

**Test.** `TransferTest.APublicationContinuesWithoutAWorkerThatCrashesAtEveryTask`.

**A regression.** The fix also excluded a crashed worker that alone had the memory for the version, so the publication failed at once. `test_a_publication_waits_for_the_only_worker_with_enough_memory` showed it in CI.
Workers are now excluded only in favor of others with enough memory.
