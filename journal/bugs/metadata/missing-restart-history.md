# One missing restart history left no leader

Found by an independent tester (a language model).

**Symptom.** After `restart_history` was deleted on one of five meta nodes, the cluster did not start.

**Cause.** A missing file was read as a valid history without restarts, like [an empty one](empty-restart-history.md) before, so the disk
seemed to have diverged.

**Fix.** A new cluster writes an empty history too, so the file always precedes `node_name`. If only `node_name` exists, the history counts as
damaged and is ignored. Directories of earlier releases have neither file, and are read as before.

**Cost.** As with a damaged file, a real divergence of that disk may go undetected.

**Test.** `EtcdDirectoryTest.AMissingRestartHistoryIsDamagedExceptInAnEarlierRelease`.
