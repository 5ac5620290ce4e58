# A worker without its catalog file is refused (open)

Found by an independent tester (a language model).

**Symptom.** After the file `catalog` was deleted, the worker stayed `dead`, and the warning advised restoring the meta nodes. With an empty file it rejoins.

**Cause.** Shards without that file are taken for those of a release before 0.5.0, although they have owner markers.

**Fix.** None was attempted: the bug was found too late to test a change to the code that protects stored shards.

**Test.** `test_a_worker_without_its_catalog_file_rejoins` is an expected failure.
