# New replicas had a finished column whose states were lost (not fixed)

Found by the simulator, in seed 303,737, which still fails.

**Symptom.** `P4: training restarts after 0 failures, with 2 replicas expected`. The attempt ends with `every copy of the finished column 4 was lost`, and the job resumes from its checkpoint. No answer is wrong.

**Cause.** In an item epoch with visits, two preemptions had left one of four workers with the only replicas and the only states. It finished columns, sent snapshots with them to the new replicas, and paused.
It was dropped before a cut had restored the states' copies. The next cut had no holder of those columns, so they were to start again from their homes' rows, which the finished rows had replaced.

The failure of an only replica is beyond P4. But the snapshots had every row, so the restart was needless, and the segments counted as replicated before it. By reading, two failures
can have the same effect if those two workers have trained a whole column, and a snapshot arrives before every third copy of its states. No seed has shown that.

**Possible fix.** A replica's inventory lists its finished columns as final states. Snapshots would then need the ledger and the pair count of each part.
Until then, `--audit-fraction 1` avoids it, which is the default below six workers.
