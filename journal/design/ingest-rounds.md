# From the merged pairs to the first pass

## Problem

A night reads its old days from a cache, but still pays for everything after the merge. At 25B pairs on 40 x 8, ingest took 107 s with its
machines 60% idle, and 34 s of that copied segments. That job had integer ids, no half-life and no earlier version, so a night costs more.

## Roofline

One worker of that shape has 625M pairs, 10M users with ids of 36 bytes, and 44M of the 60M items with ids of 22 bytes. Its link carries 150 MB/s.
The table is calculated from the bytes per pair and per item of the benchmark below. It was not measured at this size.

| GB received per worker and night | Before | After | Least possible |
|---|---|---|---|
| Item lists, with `--min-item-pairs` | 2.3 | 0.3 | 0.1 |
| Shards of the previous version, fetched from other workers | 3.4 | 0 | 0 |
| Their item rows, sent to the home columns | 0.9 | About 0 | 0 |
| Two copies of the training blocks | 4.3 | 3.6 | About 3 |
| Two copies of the previous item rows | 2.6 | 0.9 | 0.4, packed |
| Two copies of ids, counts and routes | 1.2 | 1.2 | 0.5 |
| **Sum, and seconds on the link** | **14.7, 98 s** | **6.0, 40 s** | **4.0, 27 s** |

`--publish-top-k` adds 0.7 GB of item hashes. The zeros need workers that keep their order from one night to the next.
The CPU's floor is five passes over the pairs and a sort, about 25 ns per pair, and about 100 ns per listed item: 20 core-seconds, or 2.5 s. So the link is the limit, and bytes came first.

## Changes

    ingest_benchmark synthetic:users=1000000,items=1500000,days=28 --plays --time-column day --half-life 14d \
      --validation-after 2027-01-28 --min-item-pairs 2 --refit --known-items --workers 4 --threads 4 --log-rounds

That is 65M pairs, with the large shape's ratio of items to pairs per worker. Times are of the rounds after the merge, one run each, on a busy machine.

| Change | Its own effect | Seconds after it |
|---|---|---|
| Before | | 5.1 |
| [Each text id is sent once](item-id-exchange.md). Each thread counts items in a byte of its own, and only carries are atomic. Users that change their stripe within a worker share their storage instead of being copied | Item lists take 27 MB instead of 265. `CountRatings` takes 0.5 core-seconds instead of 2.2 | 3.3 |
| Play counts are converted in vectors. Blocks are sorted as 64-bit records and packed from those | Conversion takes 0.17 core-seconds instead of 1.5, and the round that builds stripes 1.0 s instead of 1.4 | 3.0 |
| Sampled pairs travel as indices, so the dictionary is freed before the stripes are built. Measured together with the sampled holdout | 8.5 MB instead of 59, and 0.09 s instead of 0.64 | 2.4 |
| Continuous play values are rounded to at most an eighth of their standard deviation | Training blocks take 2.89 bytes per pair instead of 3.44 | |
| The warm start, the alignment and the comparison share one buffer of item rows, also in a segment's encoding | A third of those bytes. Not timed | |
| A worker reads the shards of its own stripes, instead of every n-th one | Not timed. A version that is only compared with is still dealt out in turn: ranges over its shards and its small blobs of pairs gave one of two workers both shards | |

The first two left the benchmark's checksum unchanged.

**Wrong guess:** that a mispredicted grid, which every event log has, sends all users again. Stripes are hash ranges, so only those at a segment's ends cross the network: 5 MB here.
The memory estimate had the same error, at 22 bytes per pair.

## Later changes

| Change | Its own effect |
|---|---|
| Offers list the items of a bitmap, so the pairs are counted once instead of twice. A cached dictionary is already in order | `OfferItemIds` takes 1.2 CPU seconds instead of 3.1, for 53M pairs on 4 workers |
| The previous version's shards are read during the earlier rounds, one at a time, and reduced to their items and the users that a sample is likely to have. A shard with too few of those is read again | That round had taken 2.3 s on 8 machines, and 8.6 s after the ranges had moved. Not timed on machines since |
| The items of moved users are looked up in the sorted dictionary with batched prefetches | They had taken 3 to 8 core-seconds per worker on 128 machines. A local profile has 40% less, in one run each |
| A chart's ids are one string | `MoveUsers` had cost each of 128 workers 0.5 CPU seconds, most of it in `malloc` and serial |

The profile after the merge is now flat: no function has over 4%, except the kernel's clearing of new pages. A worker's 26 stripes leave a fifth of 8 threads' time idle while they are built, about 0.5 s, which was left.

### The night of 27B pairs

Its rounds took 48 s on 64 x 8 cores. In each, the last worker needed twice the median's time, because some host is always at half speed for about 10 s.
No stretch without a barrier can be that long, so by calculation merging rounds gains nothing, and each core-second less saves a fifth of a second. The changes below only remove work, and each left the benchmark's checksum unchanged.

    log=synthetic:users=2400000,items=18000000,days=35,first_day=2027-01-01,seed=907
    ingest_benchmark $log --plays --time-column day --half-life 14d --refit --since 2027-01-02 --until 2027-01-30 --validation-after 2027-01-29 \
      --user-groups $log,split=groups --min-item-pairs 2 --workers 2 --threads 4 --nights 1 --snapshot-directory DIRECTORY --log-rounds

That is 161M pairs and 12M items, after a run one day earlier that fills the directory. The machine's load average was 40 to 150, and the later build also has other changes to the cache and to the rounding of values.

| CPU seconds, three alternating runs | Before | After |
|---|---|---|
| Merge | 17.6, 18.2, 16.6 | 14.5, 12.7, 12.9 |
| Offers, and the count for `--min-item-pairs` | 14.9, 15.7, 15.2 | 8.9, 8.4, 6.9 |
| Weigh and move users, which is mostly the charts and does not grow with the input | 20.8, 19.3, 21.4 | 7.7, 7.5, 5.7 |
| List, weigh and route items | 11.3, 9.8, 11.0 | 6.9, 7.1, 6.2 |
| Build stripes | 10.0, 10.9, 9.9 | 8.4, 8.1, 8.9 |
| **All, with the read** | **82.6, 81.5, 80.3** | **52.6, 49.8, 46.8** |

| Change | CPU seconds of its functions, from single profiles |
|---|---|
| The first count stops at `--min-item-pairs`, in one shared byte per item, and also finds the items to offer | 1.5 to 1.1, and 14 MB of lists instead of 19 |
| The full count sorts each batch of pairs by partition, instead of keeping two bytes per item and thread | Equal here, at 1.2. On machines with 8 threads the bytes had cost 1.7 times as much per pair; not timed there since |
| A bucket's lists are merged without indexing and sorting its shared ids | 4.3 to 1.2. It follows the distinct items per worker, so a large cluster gains less |
| The ids of charts are prefetched in order of their indices, and summed by group | 12 to 3.3 |
| The checksum's table marks the used items, instead of a bitmap per stripe | 2.5 to 1.7 |
| A pair with a row of the new day passes on the exact sum of its older rows | 0.8 to 0.4 in `SumGroupedRows` |
| [Indices follow the hashes](partition-cache.md#design) | 2.4 to 1.3 for the passes over items, in two alternating runs. A cold job translates its rows once more |
| `ReadCountedId` builds its result in place. The copy had waited for its own stores | 1.0 to 0.4 in the dictionary alone |
| Radix sort of blocks; a hash table for the pairs that the holdout changes; sums kept in registers | 1.2 to 0.8; 1.2 to 0.4; 0.6 to 0.2 |
| Idle threads help with the last stripes | The same CPU time. It needs 8 threads to show, and was not timed |

**On 32 x 8 cores** with the full share per worker and the first half of these changes, a night's `ListItems` took 1.9 s on the median worker against 0.9 s in the cold job, with the same computation.
Its profile had 1.1 s of clearing pages. A worker's memory guard touches each new array on the allocating thread, which the benchmark, having no limit, does not show. And a worker above half of its limit gives up its
cached pages after each round. Large arrays are now first touched by all threads, and that release starts at three quarters. Neither was timed on machines since.

**Failures.** Distributing the records within each range of users needed a second copy of a block, which took a grid of size 1 beyond its memory limit. A burst of prefetches did not load a partition of counters, and plain loads did, 2.5 times as fast. Spreading the checksum's prefetches over five points of the next user's work was slower than one burst.
**Not built**, at a calculated 1 s or less each: correcting the first count instead of counting again, which needs 20 bytes per item, and building the cached dictionary during the read, which needs a second copy of its ids.

## Rounding of play values

NDCG@10 of `dsgd train` with a half-life, as the mean of three seeds, or of two for the short half-lives. The columns are the spacing's largest share of the standard deviation.

| Input and half-life | 1/256 | 1/16 | **1/8** | 1/4 |
|---|---|---|---|---|
| 30Music, 60 days | .05441 | .05444 | .05444 | .05435 |
| Generated log of 60,000 users, 14 days | .06293 | .06301 | .06302 | .06305 |
| MovieLens 10M as plays, 365 days | .14272 | .14295 | .14261 | .14231 |
| 30Music, 7 days | .05301 | .05338 | .05394 | |
| Generated log, 1 day | .05361 | .05407 | .05495 | |
| MovieLens 10M, 30 days | .19495 | .19594 | .19523 | |

No value becomes 0, so the spacing is also the least weight of a very old play. That is why the short half-lives gain. Markets and light users were not compared.

## Not built

| Option | Calculated effect | Why not |
|---|---|---|
| Each holder builds its replicas from its own copy of the cache | Saves 38 s of copies, for two more merges and builds at about 200 ns per pair: 31 s | It gains little, and triples the cache's disk space and the new day's traffic |
| Copy each stripe as soon as it is built | At most the 4 s of building | The standbys are chosen only when ingest ends |
| Copy beside the first passes | None while those passes also wait for the link | A crash would repeat finished work |
| Compress ids and routes, and pack the item rows, in the copies | 1.2 GB, or 8 s | The next step. Parts are sliced on the event loop, so this needs tasks |
| Known items by their index in the whole column | 0.7 GB with `--publish-top-k` | It changes a stored format |

## A night on a local cluster

`bench/nightly_job.py` on 100M events, with 4 workers of one core and the cache of partitions: the second night's ingest took 8.5 and 10.2 s in two runs, of which 4.0 and 5.1 s were the copies.
68% of the CPU time of those was the kernel clearing new pages for the replicas' rows and data, and 3% was `memmove`. The virtual machine returns free pages to its host, so each job pays for them again.
The commit took 1.3 s, with a flat profile.
