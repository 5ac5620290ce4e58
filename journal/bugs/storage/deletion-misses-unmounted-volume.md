# Deleted data stayed on a volume that was unmounted

Found by an independent tester (a language model).

**Symptom.** After the volume had returned, it kept the deleted model's shards and segments until the worker was restarted.

**Cause.** Both stores took a missing file for deleted, and did not list their directories again.

**Fix.** The fix of [the late volume](late-volume-not-read.md) covers the shards. The segment store also lists its directory every 10 s, and
applies the leader's last list of datasets to what it finds.

**Test.** The two `test_a_deletion_reaches_*` in `tests/cluster/test_late_volumes.py`, which failed before the fix.
