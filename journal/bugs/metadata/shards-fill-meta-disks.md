# One worker's crash filled the meta nodes' disks for good

Found by an independent tester (a language model).

**Symptom.** With three workers and small meta disks, one crash made the leader copy shards to the meta nodes until etcd failed. Only a leader deletes
shards, so the cluster did not return.

**Cause.** Shards were written until the device was full, and a failed write was retried forever.

**Fix.** Shards and stored segments leave 512 MiB plus twice the size of etcd's directories free. The same mistake was on workers that share a device
with a meta node, so those keep the reserve too, if the data directories have one parent, as `cluster init` and `cluster start` arrange it. A node at
its reserve is `faulty`. The leader cancels a meta node's failed writes once three workers are back. The cost: a local cluster needs about 2 GB of
free disk space to commit.

Reserving etcd's whole quota was rejected, since that would stop small clusters on ordinary laptops.

**Test.** `test_shards_do_not_take_the_disk_space_that_etcd_needs` and `test_a_worker_leaves_space_for_etcd_on_a_shared_disk` in
`tests/cluster/test_copy_placement.py`. Both failed before the fix.
