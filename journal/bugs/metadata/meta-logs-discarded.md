# Meta nodes discarded their logs before they had caught up

Found by an independent tester (a language model). After a power cut, the node with the longest log seeded a new cluster
that nobody could reach. The four others each deleted their log and failed to join. Replacing the faulty node then lost
every version.

**Cause.** A learner deleted its directory before it had contacted anyone, and five directories without history counted
as a new cluster.

**Fix.** `EtcdDirectory` replaces a directory in one transaction. The old one waits in `etcd.previous/` while a learner
catches up, or while a seed starts from a copy. Writing `generation` commits the new one, after its checksums were
verified; any stop before that restores the old one. No directory is emptied any more, so one without a generation now
counts as lost. History in a discarded directory forbids a bootstrap.

The first version of the test closed only the seed's peer port. Raft still worked over the seed's outgoing connections,
but promotions, which a follower forwards to that port, failed for ever. They now alternate between a follower and the
raft leader.

**Cost.** A seed copies its directory. A seed that runs but is unreachable leaves no leader until the operator repairs,
empties or stops it.

**Tests.** `test_nodes_keep_their_logs_while_the_seed_is_unreachable` and `EtcdDirectoryTest`.
