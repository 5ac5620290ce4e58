# Workers stayed `faulty` after their job had ended

Found by an independent tester (a language model).

**Symptom.** After a job whose shards did not fit was cancelled, its workers stayed `faulty`, so no smaller job could run.

**Cause.** A failed write was retried until it succeeded, also when nothing needed the blob any more.

**Fix.** Nodes report their failed writes, and the leader cancels those of unreferenced blobs, under the conditions of a deletion. Each write has an
id, so a late order cannot cancel a newer write of the same blob.

**Test.** `AFailedWriteIsAFaultOnlyWhileItsBlobIsNeeded` in `tests/unit/coordinator/blob_directory_test.cc`, which failed before the fix.
