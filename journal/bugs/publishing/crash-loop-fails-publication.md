# One worker in a crash loop failed a publication

**Found by** an independent tester (a language model) as a lead, and reproduced in the simulator.

**Symptom.** The first worker crashed in each of the five attempts, and the publication failed.

**Cause.** The first worker gets every PREPARE and COMMIT task, and its crash ends the attempt. The next attempt chose it again.

**Fix.** A worker whose failure ends an attempt is left out of that transfer's later attempts, as after an error.

**Cost.** After one such crash, other workers write that worker's stripes.

**Test.** `TransferTest.APublicationContinuesWithoutAWorkerThatCrashesAtEveryTask`.
