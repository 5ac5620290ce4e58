# A link that lost large packets kept jobs waiting

Found by an independent tester (a language model).

**Symptom.** With a wrong MTU on the leader's links to the workers, a job stayed in ingest until its deadline. The same fault on a worker's links had the same effect.

**Cause.** Heartbeats are small and pass, so the session stayed live although no command or report arrived.

**Fix.** While a payload is overdue, its sender pads its heartbeats beyond a jumbo frame, and also the packets that would start the next session. The failure
detector then ends the session, and it stays ended until large packets pass. The other meta nodes' probes are always padded, so a leader resigns only if the fault is its own.
The first idea, a timeout for unacknowledged commands, was dropped: the worker would rejoin at once, and a slow link would count as a broken one.

**Cost.** 9 KiB per probe, and per heartbeat of a session with an overdue payload.

**Tests.** `tests/cluster/test_faults_mtu.py` and `LostLargePackets.*` in the simulator. Neither uses a real interface with a wrong MTU.
