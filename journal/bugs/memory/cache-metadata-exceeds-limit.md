# The cache's metadata exceeded the memory limit, and made healthy workers time out

**Found by** a design review (a language model). Ratings with 25 years of timestamps in 200 files failed under a limit of 512 MiB, where 0.5.0 committed. With 1,000 files a worker took 2,649 MiB.
With 450 files, workers missed their heartbeats.

| Cause | Fix |
|---|---|
| Every worker had several copies of a count per partition and day | All partitions have 32,768 such cells. One with more than its share adds them to a pool, which has a cell per day (`ingest/cache/cell_pools.h`) |
| Headers were parsed, copied and encoded on the event loop | Tasks do that |
| The plan listed each partition's sources, and worker 0 copied it for each worker | Sources refer to a few shared sets of partitions, and all workers get one encoded buffer. 1,000 workers and 1,000 partitions take under 50 kB besides the keys and locations |
| Worker 0 kept each offer's keys | Offers have 8-byte hashes, and equal lists are stored once |
| Worker 0 received a pair sample of 8 kB per worker and partition | Each partition's samples go to one worker, and enter the next reduction from there |

A pool cannot be divided again, so a job reuses the pooled partitions all or none. Added files keep them, but one rewritten or deleted file costs a read of all.

| Option | Why not |
|---|---|
| Do not record a partition with too many cells | That is known only after reading it, so the cache would have to remember such keys. A long history would also never be reused |
| Divide the cells among the workers | One worker's share still grows with partitions times days, and a lost disk would lose facts of all users |
| Send the pools' cells like the samples | Whether a worker pools a partition depends on its splits. After a replacement, one receiver could have the first reading and another the second, and count rows twice |

**Result.** The script with 1,000 files and 20M rows commits at a peak of 456 MiB, and its second night at 469 MiB, without a timeout. Those took 24 and 7 s on three shared CPUs.

**What remains.** Worker 0 still receives each worker's counts by day, as in 0.5.0, and offers that arrive during the listing wait there: up to 8 kB per snapshot. For the excluded users in a header, see [their fix](excluded-users-exceed-limit.md).

**Tests.** `test_many_files_with_a_long_history_stay_within_the_memory_limit`, `test_files_with_long_histories_are_reused_together`, `PartitionCacheTest.PooledPartitionsSurviveReplacementsAndOlderSnapshots`,
`PartitionCacheTest.NoWorkerReceivesAPairSamplePerWorkerAndPartition` and `CachePlannerTest.ThePlanGrowsWithTheWorkersPlusThePartitions`.
