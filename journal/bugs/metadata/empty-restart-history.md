# One empty restart history left no leader

Found by an independent tester (a language model).

**Symptom.** After one node's `restart_history` was truncated to 0 bytes, the cluster did not start.

**Cause.** An empty file was read as a valid history without restarts, so the disk seemed to have diverged.

**Fix.** An existing file without its header is damaged.

**Test.** `EtcdDirectoryTest.AnEmptyRestartHistoryFileIsDamaged`.
