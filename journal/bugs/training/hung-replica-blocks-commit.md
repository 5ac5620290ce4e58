# One replica whose tasks hung blocked the commit

**Found by** a simulated sweep of lasting faults over the phases of a job.

**Symptom.** The job was still committing after 6 minutes, and logged every 30 s that a shard had no copy.

**Cause.** The commit needs every replica's digests. The coordinator took a missing report for a lost shard and let all replicas save again. That was progress, so the blocked worker was never excluded.

**Fix.** While a report is missing, the replicas save again only once per generation.

**Cost.** None. The worker is excluded after about 90 s.

**Test.** `FaultyMachineTest.ACommitContinuesWithoutAReplicaWhoseTasksHang`.
