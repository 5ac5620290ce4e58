# A leader whose large packets are lost stays

Found by an independent tester (a language model).

**Symptom.** With a wrong MTU on the leader's links to the workers, a job stayed in ingest until its deadline.

**Cause.** Heartbeats are small and pass, and the leader resigns only for workers without a session.

**Fix.** Open. A session whose commands are not acknowledged should end.

**Test.** `test_a_leader_whose_large_packets_are_lost_gives_way` in `tests/cluster/test_faults_mtu.py`, which is expected to fail.
