# Worker memory

## Problem

The target is 1.3 times (8 bytes per rating, plus rows) per replica in every phase, and 30 MB for an idle
worker. A worker had 55 MB when idle and reached 1.64 times during a checkpoint. A job of 25B ratings on 64
machines with 32 GB was refused.

Figures come from `bench/worker_memory.py` and are for the largest worker, in MB. They are single runs unless
a range is given, on 5 cores of a shared AMD EPYC virtual machine. **Private** memory is `RssAnon`. Resident
memory adds the shared pages of libraries.

## Idle worker

| | Resident after the start | Resident after a Parquet job (private) | `dsgd --version`, mean of 50 |
|---|---|---|---|
| Arrow linked | 40 | 56 (13) | 68 ms |
| Arrow in a plugin (**chosen**) | 22-23 | 53-58 (10-15) | 23 ms |

After a job with `synthetic:` input, which never loads Arrow, a worker had 35 to 40 MB (14 to 18 private).
In one run of 64 workers it still had 173 MB of private memory 5 s after the commit, probably a partly received
copy of ratings, which a receiver keeps for 60 s ([promise check](promise-check.md)).

The plugin has its own copy of the modules that it calls, so the executable exports nothing, and the linker
checks both for undefined symbols. Options that were not built:

- **A smaller worker executable.** A worker reads Parquet, so it would need the plugin too.
- **Unloading Arrow after ingest.** Arrow has threads and static state, and does not support it.
- **Reading in a child process.** It would bring the figure after a job down as well, for one more copy of every
  rating. The 42 MB are clean pages, which a host's workers share and the kernel can reclaim.

## Peaks at 100M ratings on 8 workers

A replica's ratings and rows are 163 MB, so the targets are 636 and 212 MB. Private memory:

| Phase | Three replicas: before | After | One replica: before | After |
|---|---|---|---|---|
| Ingest, and replication of the ratings | 372-380 | 367-502 | 315 | 312-318 (**1.9x**) |
| Training | 632 | 621-622 (1.27x) | 249 | 238 (**1.46x**) |
| Training with a checkpoint after each epoch | 804 | 614-624 (1.28x) | not measured | 331-336 (**2.1x**) |
| Commit | 659-667 | 346-449 | 323 | 226-263 (**1.6x**) |

The job's state is polled, so a phase's figure can include the start of the next. The resident peak with three
replicas is 656 to 665 MB (1.36x). An earlier version that copied the rows into the final shards reached 797 MB
at the commit.

The changes were made together. Each acts on its own row of the table:

| Change | Effect | Not chosen |
|---|---|---|
| A checkpoint is written in 16 batches, while its replica waits | Removes 180 MB. The pause is about as long as a commit | Copy on write: the next pass changes every row at once |
| Ratings are released before the final shards are encoded | The commit is no longer a peak | |
| Flow control limits every stripe, not only the last | About 10 MB here. A blocked segment could collect every column that visits it | |
| A snapshot shares the rows, with copy on write | Not measured alone. It was one copy of a segment's rows per snapshot in transit | Sharing without a copy: the replica resumes if the joiner is dropped |
| Initial rows are released after the first pass | Not measured. A warm start or restart kept them to the end | |

A slow disk must not stop the ring. If a batch takes more than 0.5 s, the replica queues the remaining shards in
memory, provided that the memory limit has room for that. Without room it allows 0.1 s more per MB, and then skips
them; they are copied from other replicas later.

Those runs had d = 128. The default is now 64, with packed parcels, and a batch is then an eighth of a segment. A
checkpoint reached 655 and 660 MB, so a replica now releases its unused column and parcel buffers first:

| d = 64 | Ingest | Training | With checkpoints | Commit |
|---|---|---|---|---|
| Three replicas | 347-388 | 634, 646 (1.30x, **1.32x**) | 624-629 | 358-382 |
| One replica | 329-334 | 242 | 367 | 293-300 |

The run of 646 MB also had separate routes for the last validation pass. Two checkpoints added 3 to 4 s to 11.8 s of training, with all workers on 5 cores and one disk.

**One replica misses the target.** By calculation it holds 163 MB of ratings and rows, 5 of ids and counts, up to
33 of columns and parcels and 11 of the process itself, which is already 212. Beyond that:

- Ingest holds the received records (7 bytes per rating) until all stripes are grouped (8 more), because a bundle
  has pieces of every stripe. Item dictionaries and 4 threads' temporary arrays come on top.
- Shards need two more copies, which a worker fetches 128 MiB at a time.

Both were left, since smaller steps would slow every job and three replicas have room for them.

## 25B ratings on 64 machines with 32 GB

A worker's limit is 28.7 GB. The estimate per replica, for 400M users and 60M items:

| Part | GB |
|---|---|
| Ratings | 3.13 |
| Rows, with ids and counts | 2.07 |
| Routes | 0.12 |
| Columns and parcels that are on their way | 0.51 |
| Parcels within the flow-control window, at sender and receiver | 0.64 |
| One batch of a checkpoint | 0.13 |
| **Sum** | **6.6** |

That is 19.8 GB for three replicas and 26.4 GB for four. With 62 segments it is 28.2 GB, and with 60 the job is
refused. Ingest is estimated at 10.2 GB.

The earlier estimate, 30.0 GB, was too low for what the code could hold: five replicas, each with a checkpoint's
copy (2.0 GB) and a window of 128 sub-epochs (2.1 GB), and 2 GB per snapshot. Besides the changes above:

- **The window** beyond the stripe count is limited to 128 MiB of columns, which gives 36 sub-epochs here.
- **Four replicas instead of five.** Placement chose the extra holders anew after each failure, so a worker could
  get a second extra replica before it dropped the first. It now keeps them, and counts replicas that are yet to be
  dropped. A test tries every pair of failures at every stage of the first repair.

**Check at 1/50 of the size:** 500M ratings, d = 2048, 64 workers, a limit of 574 MB, and `kMaxWindowBytes` divided by 50
in a temporary build, before parcels were packed. Two neighbours were killed after epoch 1, and both jobs committed in one attempt.

    bench/worker_memory.py --workers 64 --threads 1 --crash --start-options="--memory-limit 574000000" \
      -- synthetic:ratings=500000000,seed=7 --grid-size 2048 --epochs 3 --checkpoint-interval 0

| | Estimate | No checkpoints | A checkpoint after each epoch | That, times 50 (projection) |
|---|---|---|---|---|
| Ingest and replication | | 334 | 335 | 16.8 GB |
| Three replicas | 398 | 395 | 402 | 20.1 GB |
| Four, after the crashes | 531 | 552 | 578 | 28.9 GB |
| Disk | | 156 | 287 | 14.4 GB |

The projection is too high by the parts that do not grow with the job and that the estimate leaves out: the process
itself (about 15 MB here) and up to 32 blobs that are being copied after the crashes (40 MB). Without them it is 26.2 GB.

**Disk.** A checkpoint or version takes 6.0 GB on a worker with three replicas and 8.1 GB on one with four. A job
holds its last checkpoint while it writes the next one or the version: 12 to 16 GB. Each earlier version adds 6.0 GB.

**What does not fit.** A warm start needs 2.1 GB more per replica during its first pass, and is refused. A restart
from a checkpoint needs the same and is admitted: three replicas take 26 GB, but a fourth during that pass does not fit.

## Long ids

1M ratings with 200,000 item ids of 1,000 bytes peaked at 1,794 MiB in `dsgd train`, under a limit of 1,200. The first guess,
free pages in the heap, was mostly wrong: trimming it after each round left 1,620. The hash table that merges a bucket's item
lists was sized from the lists' bytes, at 256 MB per thread. Without that, the peak is 932 MiB. The estimate also lacked the ids
in the final shards, and the item ids that travel with the ratings of moved users. Users that stay on their worker now move
without them.

## Heap growth in ingest

Workers now apply the allocator settings of `dsgd train` (`ingest-shuffle.md`), but only during ingest. Ingest seconds
on 2 workers with 3 threads each, four alternating runs:

| Input | Before | After | Private memory when idle: before, after |
|---|---|---|---|
| 100M ratings, integer ids | 3.14, 3.02, 3.41, 2.59 | 2.91, 2.78, 2.80, 3.00 | |
| 50M ratings, text ids of 20 bytes | 4.88, 4.91, 4.39, 4.52 | 4.21, 5.38, 4.52, 4.14 | 13-15, 15-17 |

The medians gain 7 to 8%, and the ranges overlap. With 8 workers on the same 5 cores there was no gain. In
`ingest_benchmark` the settings gave 8.2M to 10.5M integer rows per CPU second against 7.4M to 8.7M, and 2.5M to 2.8M text
rows against 2.5M.

**Text ids still miss 3M rows per CPU second.** Their profile is flat: copies 12%, dictionary lookups 9% and their
comparisons 7%, Parquet decoding more than 12%, appending to batches 10%, UTF-8 validation 4%. Keeping the capacity of a
batch's text between batches gained nothing and was dropped. Passing Parquet's dictionary indices instead of each row's
text would remove most of the reading round, which takes 58% of the time; it was not built.

## Ingest's buffers

The estimate lacked the readers' and the network's buffers, the last page of each log, and the stripe that each thread sorts. With `--half-life`, a
rating's weight also counted as a repeat of its pair, which started the combiner. Private MB while ingesting 30M Parquet rows in time order on 3 workers,
with `--replicas 1 --rank 4` and a limit of 1.03 times the estimate; one run each.

| Threads | Before: estimate, peak | After: estimate, peak |
|---|---|---|
| 2 | 222, 303 | 369, 316 |
| 8 | 222, 426 | 473, 432 |
| 2, `--half-life` | 470, 510 | 534, 515 |
| 8, `--half-life` | 470, 819 | 683, **694** |

The peaks include the process itself. Under a generous limit they are up to 1.4 times the estimate, because a worker then keeps its sent bundles and free pages.

## The ranking

The estimate counted the ranking of the user sample for every replica, with the scratch memory of an earlier ranker. Only owners rank, and after two failures a worker owns at most three
segments. The scans grow with the threads, and no rows travel meanwhile. Generated plays with validation on 6 workers, two of which are killed after the second epoch, so that one holds five replicas.
The limit is 1.05 times the estimate. Private MB, one run each:

| Pairs, rank, threads | Warm and compared | Peak | Estimate before | After |
|---|---|---|---|---|
| 60M, 16, 2 | Yes | 450 | 884 | Within 25% |
| 60M, 128, 8 | Yes | 915 | 1,451 | Within 25% |
| 120M, 16, 2 | No | 645 | 1,076 | 749 |
| 120M, 128, 4, with visits | Yes | 1,339 | 2,154 | **1,730** |

The first two were measured under the earlier limit, and a unit test holds them. The last misses the goal of 25% by four points. Without validation the estimate was 1.2 times the peak.
It assumes the ring's parcels and the largest possible sample. Visits have no term of their own, because their passes stayed below the ring's peaks.
