# A job started on one of three workers

**Found by** the simulator, with seed 5128.

**Symptom.** One crash restarted the first job of a new cluster.

**Cause.** The first leader was deposed before it had stored the nodes, and kept answering them. Its successor announces itself only to stored nodes, and a node does not search while a leader answers.

**Fix.** The heartbeat reply says whether the node's address has been committed. Until it has, the node keeps sending its hello to every meta node. A fixed wait for three workers was
considered: it would delay every small cluster, and a deposed leader can outlast it.

**Cost.** A few more hellos when a node first joins.

**Tests.** `WorkerShortage.ANewLeaderFindsWorkersThatItsPredecessorDidNotStore`, which needs no particular seed, and seed 5128 beside it.
