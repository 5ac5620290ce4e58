# An S3 server error with an unknown code was not retried

Found by an independent tester (a language model).

**Symptom.** One 503 `XMinioServerNotInitialized` or 500 `UnknownError` failed `train` or a publication.

**Cause.** The SDK ignores the status if the body has an error code. Earlier fixes added single codes.

**Fix.** The status decides: 408, 429, 500, 502, 503 and 504 are retried with any body. So are the two 409 codes that ask for a retry.

**Test.** The cases `starting-server` and `unknown-error` in `tests/cluster/test_s3_incomplete_replies.py`, which failed before.
