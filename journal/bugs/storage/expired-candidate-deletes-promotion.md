# One night after a restore deleted a version of a newer backup

Found by an independent tester, a language model.

**Symptom.** The older backup had a candidate that was later promoted. After its restore and one ordinary job, the newer backup's version was unreadable.

**Cause.** A candidate references its blobs as a version does, and the end of such a reference releases retained copies. But an expiry is no decision to delete the promoted version.

**Fix.** The expiry or replacement of a candidate keeps its retained copies, and repairs of a restored candidate make retained ones. Only `model delete` releases them, and it now stores that as for a version.
The same tester had shown that a worker which was down at the deletion brought them back for good.

**Cost.** If a candidate of a restored backup expires, its shards stay as other retained ones do, even if it was never promoted. Deleting it before the next night frees them.

**Tests.** `test_the_expiry_of_a_restored_candidate_keeps_its_promotion_in_a_newer_backup` and `test_a_deleted_version_leaves_no_retained_shard_on_a_worker_that_was_down[candidate]`.
