# 31 s of S3 throttling failed a job

**Found by** an independent tester (a language model). The manual promises 4 minutes of retries, but the job failed with "no progress for 30 s".

**Cause.** Retries run inside one Arrow call, so every worker's read monitor took them for a hung read.

**Fix.** Each reply of the server counts as a step. A read that gets no reply still times out after 30 s.

**Cost.** A worker that alone receives server errors is left out after 4 minutes instead of 30 s.

**Test.** `test_an_ingest_outlasts_throttling_beyond_the_read_timeout`.
