# S3 throttling failed a submitted job after 30 s

**Found by** an independent tester (a language model).

**Symptom.** 40 s of `503 SlowDown` failed a job with "a read of the input has made no progress", although requests are retried for about 4 minutes.

**Cause.** The retries happen inside one call, and the read monitor saw no step.

**Fix.** Each retry of a request that reached S3 is a step. The retries are bounded, so such a read still ends.

**Cost.** None.

**Test.** `test_a_job_outlasts_throttling`.
