# etcd outlived `cluster stop`

Found by an independent tester (a language model).

**Symptom.** Under load, etcd still held its ports and files after `cluster stop` had returned. One test failed now and then for that reason.

**Cause.** The command listed only the children of a node's main thread, and another thread starts etcd.

**Fix.** Each node leads a session, so the command ends the members of those sessions until none is left. Listing the children of every thread would
still miss an etcd that starts after the listing.

**Test.** `test_stop_ends_every_process_that_a_meta_node_has_started` in `tests/cluster/test_cluster_lifecycle.py`, which failed before the fix.
