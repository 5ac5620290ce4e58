# A worker got no checkpoint after its partition

**Found by** an independent tester (a language model).

**Symptom.** After the partition of one of four workers had ended, checkpoints still had no fourth copy.

**Cause.** A node counts as stalled until it completes a copy, but no stalled node was ordered to copy a checkpoint.

**Fix.** Checkpoints follow the rule of versions: the wait leaves out stalled nodes, and the repair does not.

**Cost.** A worker that is still cut off gets orders that time out.

**Tests.** `BlobDirectoryTest.AWorkerReceivesCheckpointsAfterItsPartitionEnds`.
