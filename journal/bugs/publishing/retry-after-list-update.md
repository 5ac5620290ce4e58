# A publication to S3 could not be retried once its list had changed

**Found by** an independent tester, a language model.

**Symptom.** After a failed attempt, one more id in `--exclude-file` made every retry fail with advice to repeat the command.

**Cause.** Each attempt read the list again, and a prefix is claimed for one content, because the write of a part cannot be fenced.

**Fix.** An automatic retry keeps the blobs of the first reading. A repeated command reads the list again, and under a `{version}` root it revokes the earlier claim.
A delayed part must not join the finished table, so a part with restrictions is staged, and copied only if its claim still exists. The retry records the revocation, and deletes the claim, the staged parts and the old parts, in that order.
A revoked list is never used again for that version, since a delayed deletion could hit its parts. As for `latest.json`, a copy that the server has begun must not outlast the retry.
A tester found that the retry left the old `_SUCCESS` above a partial table. It now deletes that first. A delayed attempt can still write the marker early, so only `model.json` proves a whole publication.

| Rejected option | Reason |
|---|---|
| Take over the claim without staging | A reader would serve the delayed part, with the withdrawn items |
| Abort the earlier uploads | It [needs three more permissions](../../design/publishing.md#delayed-writers) |
| Publish the earlier list | It recommends the withdrawn items |

**Cost.** Each such part takes a copy on the server, a look-up and a deletion more. Their time on real S3 was not measured.

**Still refused,** with advice to choose another location or to publish a rollback: a first attempt without restrictions, whose parts are not staged; a prefix without `{version}`, which may lack the permissions to copy and delete; parts of over 50M recommendations, since S3 copies at most 5 GiB;
and a failure after `model.json`, since a complete version never changes.

**Tests.** `ChangedRestrictionsTest` delays the first attempt at each operation until each operation of the retry. `test_an_automatic_retry_keeps_the_entries` and `test_a_failed_publication_to_s3_is_repeated_with_a_new_list` use a server.
