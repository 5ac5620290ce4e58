# `cluster stop` deleted the user's `run/` directory

Found by an independent tester (a language model).

**Symptom.** After `cluster start` in a directory that already had `run/`, `cluster stop` deleted the user's files in it.

**Cause.** It removed the directory recursively, by name.

**Fix.** It removes only the files of its own nodes, and then the directory if that is empty. The same mistake was in the creation of a cluster, which
overwrote an existing `authority/`. That is now refused.

**Test.** `test_stop_deletes_only_its_own_files` and `test_a_new_cluster_does_not_overwrite_an_authority` in
`tests/cluster/test_cluster_lifecycle.py`. Both failed before the fix.
