# Stalled S3 requests fail a job (not fixed)

Found by an independent tester, a language model.

**Symptom.** Three of 222 requests stalled within their body, on three of eight workers. None was retried, and the job failed after 32 s. Closed connections are retried.

**Cause.** `kS3StallTimeoutSeconds` is not below the 30 s of `kHangCheckCount`, and the bytes of an incomplete body do not count as progress. So the worker is excluded before the retry, and the third exclusion fails the job.

**Possible fix.** Give S3 a timeout well below that of a hung read, and count received bytes as progress.

**Test.** `test_a_stalled_s3_request_is_retried` in tests/cluster/test_known_issues.py is an expected failure. It has one worker, so one request suffices.
