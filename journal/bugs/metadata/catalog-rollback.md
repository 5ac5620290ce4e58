# An older state of the catalog reused numbers and deleted newer shards

**Found by** two independent testers (language models).

**How it showed.** After a forced recovery from old disks, version 2 and `job-000002` named another model than before. If an election had been lost too,
running workers ignored the new leader, whose term was lower. A restored backup of the meta nodes also deleted the shards of all later versions.

The lost election also explains a meta node that was not `live` 90 s after a forced recovery under CPU load: it voted, but ignored the leader. On 0.4.0 that
happened in the runs whose new term was not above the lost one.

**Cause.** Numbers and terms came from etcd alone, so they went back with its data, and nothing noticed.

**Fix.** The leader sends its committed counters of jobs, transfers and versions in every heartbeat reply, and nodes store them in their `catalog` file.
A hello with a higher counter or term proves that writes were lost. The leader commits that fact, which a deposed leader cannot, and resigns. Its successor
records the time in milliseconds. Version numbers, job ids and transfer ids continue above that time, and terms above 1,000 times it. A node that sees a new
time first lists its blobs in `retained_blobs`, and never deletes those. So the newer meta disks can still be put back.

A fixed gap in the numbers would repeat if one backup were restored twice. Terms alone detect too little, since heartbeats advance etcd's revision.
The counters are compared one by one: in a sum, jobs queued while the workers are down would hide a lost version.

**Cost.** Each node syncs a small file a few times per job. After a loss, numbers have 13 digits, and the listed blobs take space until the operator deletes
the list. An old backup looks valid, so the loss is noticed only once a node that knew the newer state contacts the leader.

**Test.** `test_a_restored_backup_deletes_no_shard_and_reuses_no_number` in `tests/cluster/test_catalog_identity.py`.
