# New replicas had a finished column whose states were lost

Found by the simulator, first in seed 303,737. It was the most frequent failure of the seeds from 2,000,000.

**Symptom.** `P4: training restarts after 0 failures`. The attempt ended with `every copy of the finished column 4 was lost`, and the job resumed from its checkpoint. No answer was wrong.

**Cause.** In an item epoch with visits, a finished column replaces the rows that it started from. A new replica got such columns with its snapshot, but their states only after the generation's cut, and it counted as in sync
without them. If their holders failed before that, the next cut had no holder of those columns, so they were to start again from rows that no longer existed. Two failures were enough, and a paused worker delays the cut for seconds.

**Fix.** A replica holds the states of every column that it has finished. The snapshot carries them, and the new replica lists them in the inventory of the next generation, the first in which it can be in sync.
A state that also arrives after the cut is sent twice; at most that is the item rows of one segment.

| Other option | Objection |
|---|---|
| A new replica is in sync only once the states have arrived | They follow a cut, which needs the inventories of [retained replicas](healthy-replicas-dropped.md), which stay until the new replica is in sync |
| Rebuild the states from the replica's rows | The ledger and the pair count of each part are not kept |

**Test.** `ItemEpochTest.ASnapshotHasTheStatesOfItsFinishedColumns`.
