# The first pass counted the replica of a restarted worker

Found by the simulator, in the seeds 2,000,715 and 2,002,146.

**Symptom.** A worker crashed during the first replication and restarted. It crashed again in the first passes, together with a second worker, and training restarted. No answer was wrong.

**Cause.** After a member has failed, the first pass waits for only two replicas of its segment, as if the failure had happened in training. But there the two would be on other workers.
Here one of them could be on the restarted worker, so two failed workers held both.

**Fix.** Each segment remembers the names of its failed members. The first pass starts with two replicas only if those on other workers, and the failed names, are three together.
Waiting for three replicas in any case would keep a job under frequent crashes from starting.

**Test.** `IngestCrash.TheFirstPassWaitsForTwoReplicasBesideARestartedWorker`.
