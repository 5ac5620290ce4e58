# One worker's restart left all disks full

Found by an independent tester (a language model).

**Symptom.** Four workers had 80% of their disks in use, and one was down for 10 s. All other nodes stayed `faulty`, and no job committed again.

**Cause.** The repair filled them, and a surplus copy was deleted only if three nodes without a fault had one.

**Fix.** A full node also loses a copy if three other workers, full or not, have just verified theirs. The node with the most copies loses it; before,
that was the returning worker.

That alone, and also cancelling the failed writes, passed the unit test and failed on real processes:
the first node to recover was filled again with the others'
shards.

So while full workers are losing their surplus copies and fewer than three workers have space, a shard with three intact copies on workers is not copied.

**Test.** `BlobDirectoryTest.DisksThatARepairHasFilledAreFreedWhenTheWorkerReturns`, which failed before.
