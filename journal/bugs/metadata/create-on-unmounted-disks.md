# `cluster create` on unmounted disks gave a catalog that acknowledged jobs

**Found by** an independent tester (a language model).

**Symptom.** While no worker ran, as between two nights, the new catalog acknowledged a job, which vanished when the volumes were back.

**Cause.** Empty meta nodes look the same whether they are new or lack their volumes, and only a worker could object.

**Fix.** The evidence must be outside those disks. `cluster create` leaves `cluster.json.created`, and with that file it creates nothing. An operator who gives up a catalog deletes it.

| Option | Result |
|---|---|
| Acknowledge no job until a worker has joined | New spot workers join any catalog, and a first job could no longer precede its workers |
| A marker beside `node.json` | That directory is read-only in Kubernetes and under the systemd unit |
| `cluster init` writes a file that `create` consumes | It would also protect existing clusters, but `create` would fail with every copy of `cluster.json` |

A piped `cluster.json`, or one in a read-only directory, at first got no marker. It now goes to the user's state directory, named after the digest of the cluster's authority.

**Limit.** A copy of `cluster.json` that `create` has never used has no marker, nor has a piped one on another machine or with replaced credentials. No node or file then has any evidence of the earlier catalog.

**Tests.** `test_create_refuses_meta_nodes_without_their_volumes` and `test_create_has_a_marker_for_a_piped_cluster_file`.
