# Stopping all workers left the meta nodes full and faulty

Found by an independent tester, a language model.

**Symptom.** All workers got SIGTERM, and the model exceeded the meta nodes' room. All five were `faulty` and not ready until workers returned.

**Cause.** The handover ordered copies to meta nodes until a write failed. A node retries a failed write until the leader cancels it, which it never did for an under-replicated shard.

**Fix.** `BlobSpace` limits a meta node to 90% of its room for shards, as it limits workers to 80%. The queue's order still gives that room to the newest version first.
A reported capacity can be out of date, or shared between nodes, so the leader also cancels a full meta node's failed writes. The node then measures its capacity again.

**Cost.** A cluster with fewer than three workers cannot use the last 10% of its meta nodes' room. `cluster status` has a warning.

**Tests.** `MetaNodeSpaceTest`.
