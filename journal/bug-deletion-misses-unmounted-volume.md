# Deleted data stays on a volume that was unmounted

Found by an independent tester (a language model).

**Symptom.** After the volume had returned, it kept the deleted model's shards and segments until the worker was restarted.

**Cause.** Both stores take a missing file for deleted, and do not list their directories again.

**Fix.** Open. The fix of [the late volume](bug-late-volume-not-read.md) would cover it.

**Test.** `test_a_deletion_reaches_a_volume_that_was_unmounted` in `tests/cluster/test_unrecovered_faults.py`, which is expected to fail.
