# An MTU fault on one meta node blocked the cluster

An independent tester (a language model) dropped packets above 1,400 bytes on one meta node's links to the other meta nodes.

**Cause.** Both leaderships depended only on heartbeats, which are small.

**Fix.** A node keeps a role only while its writes are applied.

| Faulty node | Before | Now | The tester's job commits after |
|---|---|---|---|
| The raft leader | No entry committed in 140 s | After 5 s without an applied entry, its supervisor suspends etcd for 2.5 s, and the others elect a successor | 8 s |
| The coordinator | No command was answered in 112 s | It resigns if a read or commit is unanswered for 10 s | 13 s |
| A follower | It was `live` without receiving entries | It is `joining`, since the fix of [a stalled disk](../operations/stalled-node-is-ready.md) | |

etcd transfers the raft leadership only to a member that has every entry, so a transfer cannot help. Stopping the member would cost a vote each time that
the cause is elsewhere, such as three stalled disks. A suspension changes neither a log nor the membership.

**Cost.** While no raft leader can commit, there is a raft election about every 8 s. A request that needs over 10 s ends a term. That timeout doubles on a node
each time it expires, and is reset after 10 minutes without an expiry, so a slow cluster settles. The status does not show a fault that affects only a
node's requests to other members, since its own member still votes.

**Tests.** `tests/cluster/test_meta_mtu.py`. Its first proxy lost chunks from 2,048 bytes, with which the raft leader's test passed without the fix.
The second read `/proc/net/tcp` on its event loop, which stalled all links.
