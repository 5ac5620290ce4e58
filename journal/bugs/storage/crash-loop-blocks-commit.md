# A host in a crash loop blocked the commit

**Found by** a simulated sweep of crash loops over cluster sizes, uptimes and downtimes.

**Symptom.** With two or three hosts, one of which restarted faster than its disk could write a shard, the job was still committing after 10 minutes.

**Cause.** While the host had a session, every shard needed a copy on it. The commit bypasses a node whose replications stall, but each restart reset that timeout.

**Fix.** After two sessions that ended with unfinished replications or within a second, a node counts as stalled, until it has finished a copy or kept a session for 30 s.
Our first version counted only unfinished replications, and a host that restarted every 150 ms never got an order.

**Cost.** As with a stalled node, the version is at first in one failure domain fewer if the cluster has no other. The repair continues, and `under_replicated` shows it.

**Test.** `FaultyMachineTest.ACommitDoesNotWaitForCopiesOnAHostInACrashLoop`.
