# A small job at rank 1024 exceeded the memory limit

**Found by** a tester (a language model). For 72,000 pairs on workers with 32 threads the estimate was 137 MiB, and the workers reached 335 to 446 MiB under a limit of 256.

**Cause.** The estimate had no term in the square of the rank. Each thread that finishes a stripe sums, encodes and merges Gramians, and each replica holds transforms and statistics.

**Fix.** The estimate counts 6 matrices of floats per thread, 8 per replica and 4 per worker, so this job is refused at once. The first 16 MiB are part of the 32 MiB that estimates leave out for the process, so rank 128 with 32 threads and three replicas adds nothing.
The counts follow these peaks of `dsgd train` on 5,000 rows at rank 512, where a matrix has 1 MiB. Rank 8 took 59 MiB.

| Threads | Ratings | Plays |
|---|---|---|
| 1 | 77 MiB | 72 MiB |
| 16 | 171 MiB | 152 MiB |

The threads that sum Gramians have since [been limited](high-rank-is-overestimated.md), which lowers both the peak and the estimate.

**Tests.** `MemoryEstimateTest.CoversTheMeasuredPeakOfASmallJobAtRank1024`. `IngestTest.RefusesJobThatExceedsMemoryLimit` now gives its job at rank 1024 room for the matrices.
