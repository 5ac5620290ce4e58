# A separate blob volume reserved space for etcd

**Found by** an independent tester (a language model).

**Symptom.** A worker whose `blobs` directory was its own 1 GB volume refused every shard. No release had this bug.

**Cause.** The reserve compared the devices of the nodes' data directories, but applied to the free space of `blobs`.

**Fix.** It compares the device that is written with that of etcd's directory.

**Cost.** None.

**Tests.** `test_a_separate_blob_volume_reserves_no_space_for_etcd`.
