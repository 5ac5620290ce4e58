# Stalled S3 requests failed a job

**Found by** an independent tester, a language model.

**Symptom.** Three of 222 requests stalled within their body, on three of eight workers. None was retried, and the job failed after 32 s.

**Cause.** The S3 client's timeout and the worker's were both 30 s, and the bytes of an incomplete body were no progress. So the worker was excluded before the retry, and the third exclusion fails the job.

**Fix.** Received bytes are progress. A `GET` or `HEAD` is retried after 10 s of silence, and that counts as progress once. The retry has 30 s, since 10 s for every request would never finish a slow listing or copy.

**Cost.** A worker whose server accepts connections and never answers is excluded after 40 s instead of 30. A request that needs 10 to 30 s for its first byte is made twice.

**Test.** `test_a_stalled_request_is_retried`, before the headers and within the body.
