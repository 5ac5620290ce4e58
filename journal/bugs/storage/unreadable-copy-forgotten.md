# One failed read deleted or forgot a copy

Found by an independent tester (a language model).

**Symptom.** After the workers' volumes had been unmounted for 15 s, a version stayed unreadable until a restart. A reviewer found that one read with
a wrong digest also deleted the file, even the last copy.

**Cause.** The store took one read as proof that a copy was gone for good.

**Fix.** A copy that cannot be read stops counting, but stays, and the scrub reads it again. It is replaced by a good copy, or deleted on the leader's
order once nothing refers to its blob. The cost is the space of a damaged file until then.

**Test.** `test_copies_count_again_when_their_volume_returns` in `tests/cluster/test_copy_placement.py`, `AMisreadCopyCountsOnlyOnceItIsReadCorrectly`
in `tests/unit/blob/blob_store_test.cc`, and `ACorruptCopyIsDeletedOnlyWithItsBlob` in `tests/unit/coordinator/blob_directory_test.cc`. All failed
before the fix.
