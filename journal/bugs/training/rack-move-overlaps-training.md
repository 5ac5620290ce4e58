# A move that spreads the racks overlaps training (not fixed)

Found by the simulator, in seed 310,844.

**Symptom.** `P7: ratings move in a clean pass`, on four workers in three racks with a grid of one stripe. Nothing is lost or repeated, and the model is the same.

**Cause.** To spread the ring over the racks, the first placement may replace a segment's owner with a spare. The segment then has four members until the spare is in sync.
The first pass starts once three of them are in sync and well spread, and the former owner can be one of those. So the spare's copy of the ratings goes on during training.

**Possible fix.** Without a failure, the first pass waits for every planned member. That costs the rest of one copy, and gains no tolerance of failures.

**Test.** `KnownIssue.AMoveToAnotherWorkerOverlapsTheFirstPass` expects the violation.
