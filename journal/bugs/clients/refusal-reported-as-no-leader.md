# A leader's refusal was reported as "no leader replied"

**Found by** an independent tester (a language model), with a rollback after a change of leader, while all workers of the version were dead.

**Cause.** A new leader [answers 503](../metadata/rollback-before-workers-heard.md) until it has heard every worker. The client printed the last 503 of any node,
which was usually a follower's. The Python package runs the same client.

**Fix.** The client keeps each node's last reply, and reports one that is not a follower's. The leader's message says that a shard has no copy on the nodes that it
has heard, and what to do. The exit code stays 3, since the workers may only be cut off.

**Tests.** `test_a_new_leader_names_the_lost_shard_of_a_rollback`, and `ApiClientTest.ReportsTheLeadersRefusalAlthoughAFollowerRepliesLast`.
