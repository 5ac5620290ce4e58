# The estimate for a high rank refused jobs that fit

**Found by** a tester after the estimate [gained a term](high-rank-exceeds-limit.md) in the square of the rank. Three workers with 16 threads and 400 MiB were refused 30,000 ratings at rank 1024, at an estimate of 510 MiB.
Release 0.6.0 commits that job with a peak of 180 to 201 MiB on three CPUs.

**Cause.** Every thread could hold six matrices at once, so an upper bound had to count them all. The fit to `dsgd train` also included pages that each thread's heap kept afterwards.

**Fix.** A process finishes only as many stripes at a time as fit into 96 MiB, or into one byte per factor of a segment: at least 4 at rank 1024, 16 at 512 and 64 at 256. The estimate counts those.
Where that limit applies, `train` returns freed matrices to the system, as workers do. The limit alone had only taken its peak from 770 to 747 MiB.

| MiB at rank 1024, on four CPUs | Named amount | Peak |
|---|---|---|
| That job, with 96 stripes | 231 | 110 |
| The same for plays, with 32 threads | 265 | 241 |
| 72,000 pairs and 32 threads: ratings; plays | 267; 303 | 166; 225 |
| The same with a warm start and a comparison | 341; 341 | 207; 239 |
| `train` with 32 threads: ratings; plays | | 130; 216, and before 770; 548 |

**Cost.** That `train` took 6 CPU seconds instead of 4.5, with the same digests. A small job at rank 1024 sums its Gramians on four threads, which was not timed on more CPUs. Up to rank 256, 64 threads are not limited.

**Test.** `test_a_high_rank_with_many_threads_stays_within_a_small_named_amount`.
