# One meta disk of another cluster replaced four intact ones

Found by an independent tester (a language model). After a restart with one disk of a later cluster, the catalog was
empty and every shard was deleted.

**Cause.** Disks were ranked by generation, which is a time, and did not say which cluster they belonged to.

**Fix.** A disk reports the cluster id in etcd's log, which differs for each bootstrap and survives joins and forced new
clusters, so old directories need no conversion. A round with two ids waits and names the nodes, even if it is forced. A
running cluster does not admit a node with another id, and that node accepts no admission.

**Cost.** After an outage, there is no leader until the operator moves the foreign directory away.

**Tests.** `test_a_disk_of_another_cluster_replaces_nothing_and_is_not_replaced`.
