# A leader of an empty or foreign catalog deleted every shard

**Found by** three independent testers (language models).

**How it showed.** The meta nodes started once with unmounted volumes, with one disk of another cluster, or with one wrong `cluster_id`. Within seconds
the workers held no shard. With the right disks back, every version was listed and none could be read.

**Cause.** A leader deletes the blobs that its catalog does not reference, and no data directory recorded which catalog its blobs were written for.

**Fix.** A node obeys only the leader of its own catalog.

- The first leader commits a random id. Each node syncs it to the file `catalog` before its first session, and both ends refuse a mismatch.
- A used catalog of an earlier release gets `legacy-CLUSTER_ID`, and a directory with blobs but no file counts as having that id. The id is derived, so an
  interrupted upgrade, or one with empty meta volumes, changes nothing.
- A meta node that has stored an id creates no new catalog, and none starts a first term in a supervised etcd that has keys of another `cluster_id`.
- An unused catalog that a foreign node contacts answers clients with that error, instead of listing no models and accepting jobs.

The first design treated a damaged file as a missing one, so one flipped bit would have locked a worker out. Such a node now joins, and keeps the blobs
that it had. A directory without blobs joins any catalog after a restart, or a spare worker would stay tied to the accidental one.

**Cost.** One more transaction at a cluster's first start, and one small file read per node and second. To start a new cluster, all data directories
must be emptied, not only those of the meta nodes.

**Test.** `tests/cluster/test_catalog_identity.py`. Where the testers' scripts expect the cluster to start with the wrong catalog, it now refuses.
