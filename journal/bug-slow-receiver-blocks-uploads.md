# One slow receiver delayed repairs between healthy workers

Found by an independent tester (a language model).

**Symptom.** With limits of 1 GiB and a worker that received at 3 Mbit/s, the repair after a crash took 124 s instead of 17.

**Cause.** One upload could fill the [budget for transfers](bug-training-buffers-exceed-limit.md).

**Fix.** A second peer may always start one upload. That costs the memory of one more blob.

**Test.** `BlobTransferMemoryTest.CopiesInTransitTakeASmallPartOfTheMemoryLimit` now requires two concurrent uploads; before the fix there was one.

**Open.** A second tester measured 566 to 580 MiB at a limit of 480 in three of five runs, with `--replicas 1`, `--grid-size 4` and frequent checkpoints.
The estimate should include two shards. The test keeps its former bound as an expected failure.
