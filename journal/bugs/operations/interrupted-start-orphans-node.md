# An interrupted `cluster start` left a node that could not be stopped

Found by an independent tester (a language model).

**Symptom.** After Ctrl-C, one node ran without a pid file. `cluster stop` exited with 0, and every later start failed.

**Cause.** The pid file was written after the node had started.

**Fix.** The forked child waits on a socket until its pid file is written, and exits if the command dies first. Blocking SIGINT would not have covered
SIGKILL.

**Test.** `test_a_killed_start_leaves_no_node_without_a_pid_file` in `tests/cluster/test_cluster_lifecycle.py`, which failed before the fix.
