# `health --ready` succeeded on a node with a stalled disk

An independent tester (a language model) saw a meta node answer 200 while none of its syncs returned. A rolling restart that trusts the probe then has one
voter fewer than it assumes.

**Cause.** etcd answers `status` from memory, so a member that is blocked in a sync keeps naming its last raft leader. If only etcd's files were stalled,
`cluster status` showed it as `live` too. The probe also ignored the fault that a node's shard store reports, on workers as well.

**Fix.** A member counts as voting only if its applied index has changed in the last 5 s. The election writes several entries per second, so this needs no
further write. A `faulty` node is not ready. The supervisor's decisions are unchanged: replacing a member on a stalled disk would not help.

**Cost.** The probe can still succeed in the first 5 s of a stall. A member that is blocked for longer, as by a large defragmentation, shows as `joining`.
A rolling restart stops at a `faulty` node.

**Tests.** `test_a_node_whose_etcd_member_is_stalled_is_not_ready` and `test_a_node_that_cannot_sync_shards_is_not_ready`.
