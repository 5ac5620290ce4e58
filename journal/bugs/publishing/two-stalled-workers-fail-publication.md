# Two failures in a small cluster failed a publication after 600 s

Found by an independent tester (a language model).

**Symptom.** Two of four workers were cut off from all other workers. A top-k publication stalled in 3 of 6 runs, and blocked the transfers behind it.

**Cause.** Stalled workers were [excluded](isolated-transfer-worker.md) only if they were a minority.

**Fix.** Up to two stalled workers are excluded whenever another remains.

**Cost.** If the storage of a small cluster hangs, the transfer may repeat its work on fewer workers.

**Test.** `HungWriteTest.*` in the simulator.
