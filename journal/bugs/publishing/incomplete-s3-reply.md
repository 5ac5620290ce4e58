# An incomplete S3 reply counted as a success

**Found by** independent testers (language models), with a proxy that closed one connection inside a 200 reply.

**How it showed.** A listing lost its later pages, so a job dropped input files, an export deleted the parts of a complete model, and retention
deleted a user's files. A HEAD gave size 0, a read returned an unfilled buffer, and a copy or an upload that never happened counted as published.
The exit code was 0. Separately, 429 and `RequestTimeout` failed a command at once.

**Cause.** libcurl accepts the end of a connection as the end of the headers. The AWS SDK parses an empty body as a result with default values, and
Arrow reports a read's requested length. The SDK decides on a retry by the error code in the body, and does not know these two.

**Fix.** `s3_http_client.cc` replaces the SDK's HTTP client, below Arrow and every caller. A reply counts only if its headers ended, its XML result is
well formed and has the operation's required element, and a read has the requested number of bytes. Anything else is a network error, which is retried.
Checks in each caller were the alternative, but no caller can tell a short listing from a whole one.
The first version kept Arrow's own check for an error in the result of an upload. The test showed that it reports the error even after a successful retry.

**Cost.** XML results are parsed twice, and dsgd links the SDK directly instead of only through Arrow.

**Test.** `tests/cluster/test_s3_incomplete_replies.py` gives every request of an ingest, an export, a publication and an import one of 12 bad replies first.
Nine of the 12 fail without the fix.
