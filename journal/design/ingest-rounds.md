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
