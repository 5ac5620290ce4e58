# Reading the training rows in `dsgd evaluate`

Problem: of the commands that read a model, only `evaluate` took more than a second on a model of 806,451
users and 119,904 items. With just 1,000 ranked users, most of the work is to map 50M training rows to model
rows, for the popularity counts and the exclusions.

| Option, 8 threads | Wall time | User CPU time |
|---|---|---|
| Look up the user and the item row by row, and count items in a hash map per split | 2.20-2.40 s | 12.7-15.4 s |
| **Look up a whole column with prefetching, and count in an array per thread** | 0.85-0.91 s | 4.3-4.5 s |

The two changes were measured only together, in three alternating runs with identical output, on a shared
32-core AMD EPYC. The arrays cost 8 bytes per item and thread, beside 1,024 bytes per item for the factors.

Scoring then reused the trainer's matrix product, at about 80 GFLOP/s per core: ranking 100,000 users took
37 CPU seconds more than ranking 1,000. It now uses [the shared search](top-k.md).
