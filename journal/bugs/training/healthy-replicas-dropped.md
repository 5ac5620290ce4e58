# One network fault and one crash lost all epochs

**Found by** independent testers (language models).

**Symptom.** The leader was cut off from all workers for 2 s, or from two of three, or one worker lost its links one after another. One crash then restarted the job from epoch 0.

**Cause.** The coordinator dropped every unreachable replica at once, so one fault could leave a segment with one replica. The link detector judged each link alone and broke ties by name, so it
could exclude both healthy peers of a faulty worker.

**Fix.**
- A segment with one reachable replica keeps its unreachable ones, unless their processes are known to have ended. Training waits for them, so they stay in sync while a replacement is built. The wait
  ends with the second in-sync replica, after 90 s, or after 10 s if no worker could hold one. By then a leader that is itself cut off has resigned ([bug-leader-without-workers.md](../metadata/leader-without-workers.md)).
- For 3 s after an outage, the placement does not change while more than two workers are yet to reconnect.
- The link that caused an exclusion still counts against its other end. If that end is excluded next, the first exclusion ends.

**Cost.** When two replicas of a segment fall silent together, training pauses for the repair instead of for 1 s.

**Tests.** `ReplicaRetention.*` in the simulator, which has the new faults "leader isolation" and "failing links", and `test_a_crash_after_the_leader_lost_two_workers_costs_no_epoch`.
