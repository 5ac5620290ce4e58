# An upgrade could not be undone

Found by an independent tester (a language model).

**Symptom.** With the data directories restored, release 0.4.0 started no node of a local cluster.

**Cause.** The fix of the empty `allowed_roots` introduced format 2 of `node.json`, and every `cluster start` rewrote all those files. The bug was in
no release.

**Fix.** A file is rewritten only if its settings change.

**Test.** `test_only_a_local_cluster_of_an_earlier_release_may_have_an_empty_list_of_roots` in `tests/cluster/test_cluster_lifecycle.py`, whose last
assertion failed before the fix.

A later tester found that going back still failed after `cluster replace-credentials`, since the upgrade steps saved only the data. They now save the configuration too.
