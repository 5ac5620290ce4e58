# A dead worker hid an input error

**Found by** an independent tester (a language model).

**Symptom.** With one of three workers down, a job with a missing input blocked the queue for 5 minutes and failed with "no worker has been available". No release had this bug.

**Cause.** [The fix for memory errors](../memory/memory-failure-on-few-workers.md) made read errors wait for the dead workers too.

**Fix.** That part is undone: a job fails with the read error once no worker in service is left.

**Cost.** As in 0.4.0, the job fails although a worker that is down might have read the input.

**Tests.** `test_a_dead_worker_does_not_hide_an_input_error`.
