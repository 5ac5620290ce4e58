# Restarts of meta nodes raised the space reserved for etcd

**Found by** an independent tester (a language model). After a rolling restart of the meta nodes, a local cluster with 2,677 MiB free committed nothing. No release had this bug.

**Cause.** The reserve was twice all of `meta/`, including the discarded directories, which are never copied.

**Fix.** It counts only the member's directory, or the one being replaced if that is larger.

**Cost.** None.

**Test.** `test_discarded_etcd_directories_reserve_no_space`.
