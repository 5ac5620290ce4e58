# A publication to S3 could not be retried once its list had changed

**Found by** an independent tester, a language model.

**Symptom.** After a failed attempt, one more id in `--exclude-file` made every retry fail with advice to repeat the command.

**Cause.** Each attempt read the list again, and a prefix is claimed for one content, because the write of a part cannot be fenced.

**Fix.** Partly. An automatic retry keeps the blobs of the first reading, unless they are lost, the leader changes or the transfer is postponed. A repeated command must read the list again, and is still refused,
but its error names the cause and the way out: a rollback gives the version a new directory.
Taking over the claim was rejected. A delayed part of the earlier attempt would join the finished table, with the withdrawn items, and a reader that lists the directory would serve it.
Staging and copying each part would fence it, at twice the writes of every publication with restrictions, and S3 copies at most 5 GB in one request.
Aborting the earlier uploads [needs three more permissions](../../design/publishing.md#delayed-writers). Both would burden every night for a failure that loses nothing, so this stays open.

**Cost.** The blobs of the restrictions stay until the transfer ends.

**Test.** `test_an_automatic_retry_keeps_the_entries`. `test_a_failed_publication_to_s3_is_repeated_with_a_new_list` is an expected failure.
