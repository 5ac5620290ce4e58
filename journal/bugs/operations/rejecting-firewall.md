# A rejecting firewall looked like dead workers

**Found by** an independent tester (a language model).

**Symptom.** A firewall rejected the leader's connections to some workers. The leader stayed, so versions could not be read. It also dropped their replicas, so one crash lost all epochs.

**Cause.** A refused connection counted as proof that the worker's process had ended.

**Fix.** A refusal counts only if the worker does not answer [the other meta nodes' probes](../publishing/pausing-host-restarts-publication.md) either, and it has no part in a resignation.

**Cost.** That of the probes.

**Tests.** `IsolatedLeader.ResignsIfAFirewallRejectsItsConnections` and `ReplicaRetention.ALeaderBehindARejectingFirewallKeepsTheReplicas`.
