# A worker without its catalog file is refused

Found by an independent tester (a language model).

**Symptom.** After the file `catalog` was deleted, the worker stayed `dead`, and the warning advised restoring the meta nodes. With an empty file it rejoins.

**Cause.** Shards without that file are taken for those of a release before 0.5.0, although they have owner markers.

**Fix.** Beside an owner marker, a missing file counts as a damaged one: the worker joins and retains its shards. So does one whose first start after an
upgrade ended between the markers and the file.

**Test.** `test_a_worker_without_its_catalog_file_rejoins`.
