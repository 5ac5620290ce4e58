# A rolling restart paced by the readiness probe restarted the job

**Found by** an independent tester (a language model). Four workers were restarted in turn, each after `health --ready` succeeded on the previous one, and the job returned to epoch 0.

**Cause.** A worker was ready once a leader answered it, so three restarts could end before the first replica was rebuilt.

**Fix.** Heartbeat replies say whether the job is rebuilding replicas, and a new worker process is ready only after one that says no. The placement planner
decides that, not a replica count, so a small cluster waits only for what it can hold. The answer is no while the job ingests, has an unreachable segment
or cannot commit, since it may then need workers that start only after this one is ready.

**Cost.** A rolling restart takes one rebuild per worker, and a repair for another failure delays it too. Restarts during ingest are not paced, and may repeat the ingest.

**Test.** `tests/cluster/test_worker_readiness.py`.
