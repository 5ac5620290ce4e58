# One slow receiver delayed repairs between healthy workers

Found by an independent tester (a language model).

**Symptom.** With limits of 1 GiB and a worker that received at 3 Mbit/s, the repair after a crash took 124 s instead of 17.

**Cause.** One upload could fill the [budget for transfers](../memory/training-buffers-exceed-limit.md).

**Fix.** An upload is one chunk, and one peer gets only half of a node's uploads. The first fix let a second peer start one whole blob beyond
the budget, which [exceeded the memory limit](../memory/whole-blobs-in-transit.md).

**Test.** `BlobTransferMemoryTest.CopiesInTransitTakeASmallPartOfTheMemoryLimit` requires two concurrent uploads.
