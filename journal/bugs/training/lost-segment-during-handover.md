# A restart during a neighbour's handover repeats the whole ingest

Found by a tester (a language model), in 2 of 2 runs on real processes.

**Symptom.** During the first replication one worker crashed and restarted while another handed over after SIGTERM. The attempt ended with `every replica of a segment was lost`, and the job took 11 s instead of 6.

**Cause.** A lost ingest slot moves only after an urgent handover, or after the wait for a worker with cached partitions. Meanwhile the placement's plan found the slot's segment without a replica.

**Fix.** A segment that ingest can build again ends no attempt, and gets no owner until its slot has moved. `SlotPlanner::MoveLostSlots` still does if no worker can take the slot.

**Test.** `AttemptControllerTest.ASegmentThatIsLostDuringAnUrgentHandoverIsBuiltAgainAfterIt`.
