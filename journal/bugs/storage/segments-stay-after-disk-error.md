# Ratings stayed on a disk that failed during `model delete`

Found by an independent tester (a language model).

**Symptom.** After a read-only disk had been repaired, it still had the deleted model's segments.

**Cause.** The store forgot a removal that had failed. A failed scan at the start likewise hid all earlier files from it.

**Fix.** Both are repeated every second until they succeed.

**Test.** `ADeletionIsCompletedOnceTheDiskWorksAgain` in `tests/unit/worker/segment_store_test.cc`, which failed before the fix.
