# One worker's input error failed a job while the others were away

Found by an independent tester (a language model) in the code, and reproduced in the simulator.

**Symptom.** Five of six workers were down for 100 s, and the sixth could not list the input. The job failed.

**Cause.** An error counted as the job's own if no other worker was in service, or after three processes had reported one, even of the same worker.

**Fix.** The job fails at once only if three different workers, or all that the cluster expects, have failed. Otherwise it waits for workers, and its waiting reason
and final error name the worker's error.

**Cost.** With one or two live workers beside a dead one that was never removed, an unreadable input fails the job after 5 minutes instead of at once.

**Tests.** `InputError.AJobWaitsForTheOtherWorkers` and `InputError.ARestartedWorkerCountsOnce`.
