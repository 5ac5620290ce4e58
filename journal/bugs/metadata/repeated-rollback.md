# A repeated rollback request was applied twice

**Found by** an independent tester (a language model).

**How it showed.** After the version of a rollback had been deleted, repeating its `--request-id` put the old model on top of a newer one.

**Cause.** The request id was stored only in the version that it had created.

**Fix.** Before such a version's records are deleted, by request or by retention, its request id and reply move to a record of their own.

**Cost.** Up to 2,000 small records, the same limit as for the request ids of jobs.

**Test.** `VersionCatalogTest.ARollbackIsNotRepeatedAfterItsVersionIsDeleted`.
