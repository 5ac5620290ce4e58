# Design of ingest

Ingest turns input splits ([input.md](../../docs/input.md)) into the segments that training reads. The same code runs in
`dsgd train` and on every worker of a cluster. Its result depends only on the seed, the options and the multiset of
ratings: not on the number of workers or threads, the file order, the splits or the file format.

## What it decides

| Subject | Rule |
|---|---|
| Grid size d | `--grid-size`, or a multiple of 16 that grows with the distinct pairs: 16 for 1M, 64 for 20M to 100M, 416 for 2B, 2048 for 25B. It is below 16 only under 1,024 pairs. |
| Repeated pairs | Averaged (ratings) or summed (plays), exactly, and then rounded to float32. |
| Stored values | Exact if a stripe has at most 4,096 distinct ones. Otherwise training values are rounded to a grid of at most 1/256 of their standard deviation, or 1/8 for plays; zero and signs are kept. Validation values are always exact. With a half-life, a rating has 18 significant bits and its weight 3. A rating then takes 1 to 4 bytes ([journal](packed-ratings.md)). |
| Stripes and columns | A row with more than 1/64 of a part's ratings goes to the lightest part. The others go by seeded hash, in 64 buckets per part; a full part passes buckets to the lightest. An item's cost also counts the stripes that it can visit. |
| Indices | Ascending (seeded hash, id) within a stripe or column. Ids are compared, so equal hashes never merge two ids. |
| Validation | A hash of (seed, user, item) selects the held-out fraction. Without a [refit](../../docs/model.md#refit), validation inputs change nothing that is trained. Pairs whose user or item has no training rating are dropped and counted in `unknown_validation_count`, and pairs that are also training pairs in `overlapping_validation_pair_count`. Pairs with 0 plays are dropped too. A pair that is both held out and in a validation input takes its value from that input. |
| Sampled users (plays) | Those with validation pairs and the smallest hashes: up to 32,768, and fewer if they would have over 4M pairs. |
| Routes | An item row stops at its home segment and where it is rated. Evenly spaced relays keep each hop within 32 segments. With validation ratings, a second route links only the stops that have one. |
| Core | For a [core start](../../docs/model.md#core-start), a histogram of the items' counts selects the head. Up to 64 evenly spaced stripes each send a seeded sample of their users, with their ratings of head items, to the last stripe. |
| Warm start | Rows are matched by id, from any grid size. Rows of unknown ids are dropped. |

A job reports `largest_block_ratings` beside `forced_block_ratings`. The latter is what no partition by row counts
avoids: the larger of the mean block and the mean block of the heaviest user or item, each raised to the expected
maximum of that many Poisson counts. It is an estimate, so the largest block can be below it.

## Rounds

`src/ingest/shuffle/pipeline.cc` holds the computation and `src/ingest/ingest.cc` schedules it.
`ingest_benchmark --log-rounds` prints the time of each round.

| Round | Work | Communication |
|---|---|---|
| 0 | Worker 0 lists the input, and assigns splits as the workers ask for them. Read splits and [send each row](ingest-bytes.md) by user hash, to a grid predicted from the estimated row count. Receivers replace ids by indices and merge repeated pairs as rows arrive. | Exchange |
| 1 | Sum the row counts. | Reduction |
| 2 | Give each pair its final value and role, and count the pairs. This fixes d. | Reduction |
| 3 to 5 | Offer hashes of the text ids of items, request each id from one worker, and [send it once](item-id-exchange.md). | Exchanges |
| 6 | Verify the offers, and count the values. | Reduction |
| 7 | Weigh users, and send the items of possible [outliers](model-design.md#objectives). | Reduction, exchange |
| 8 | Move the users whose stripe differs from their hash. Only those that change their worker are sent. | Exchange |
| 9 | Send each segment's item counts to the worker of the item's hash range. | Exchange |
| 10 | Sum the counts and weigh items. | Reduction |
| 11 | Assign columns, select the head and send each segment its stops. | Exchange |
| 12 | Build routes, and sort and pack the blocks. | Reduction |
| 13 | Send the pairs of sampled users to the items' home columns, and the core to the last stripe. | Exchange |
| 14 | Send the rows of the stored shards of the worker's own stripes. Unless all users are needed, they were read and reduced beside the earlier rounds. | Exchange, reduction (warm start) |
| 15 | Assemble initial shards. | None |

`--min-item-pairs` adds three rounds after round 6, which count each item's pairs up to that limit and drop the rare items. [Their costs](ingest-rounds.md) are mostly bytes on the links.

Up to 256 workers exchange data directly. More form about sqrt(workers) groups and send through a relay in the
destination's group, which doubles the bytes and keeps each of 1,000 workers within 75 destinations. Reductions use a tree
of degree 8, and their largest value is a table of 64 d weights plus the heavy rows.

## Lost workers

A worker's index in these rounds is a **slot**. Until the first pass, every slot keeps the bundles that it has sent. If
a worker is lost, the coordinator moves its slot to an idle worker, such as its restarted process, or else to one that
then runs two, preferably a spare. The lost worker's splits are dealt out to all slots and read again. The others send the new slot their
bundles again and keep their own progress. From then on each segment is copied to its standbys as soon as it is built.

The job starts a new attempt instead if a slot has sent more than an eighth of its memory limit, or than the job leaves of it, and so kept nothing, if
a worker lacks the memory for two slots, or if a third worker would need two. A new slot repeats all its rounds on one
machine, so it must stay up for that long.

## Repeated pairs

Rows that enter the [cache of partitions](partition-cache.md) are kept as they were read. For the others, memory follows the distinct pairs, in any row order. A worker has one dictionary of users and one of items, and a log of
indices for each stripe. Once rows outnumber pairs by 20%, a log is compacted whenever it has grown fourfold. Sums are
exact (`exact_sum.h`), so they do not depend on when that happens.

From the same point on, a reader combines its rows before it sends them, in up to 512 MiB or a 16th of its memory limit.
Traffic follows the distinct pairs if those that one worker reads fit, or if a pair's rows are close together in the
input. Otherwise a pair is sent once for each time that this memory fills. A reader pauses, also within a split, while
32 MiB wait for the network.

## Limits

- A stripe holds at most 2^24 - 1 users and 2^30 - 1 ratings. Beyond that the job fails and asks for a larger grid.
- A worker holds at most about 940M users and as many items.
- One thread builds a stripe, so a worker with fewer stripes than threads leaves some idle after reading.
- Memory is estimated (`src/ingest/memory_estimate.h`) while receiving and before each large allocation, and for
  `synthetic:` before reading. A job near the limit [spills to disk](ingest-spill.md). One that still does not fit fails once a worker's distinct pairs show it. The error and
  `--dry-run` give the amount from a sample of the input, with its id lengths and repeats. The sample misses repeats
  that are further apart than its 16 splits, and then overstates the amount. The estimate covers ingest's buffers, ratings, ids, rows, routes, parcels, checkpoints and the initial rows of a
  warm start. It reserves room for the replicas that two failures add to a worker: one with 11 or more workers, and
  otherwise two. It leaves out the process itself, the pairs that a reader combines, up to 128 MiB of blobs that are being copied, and the initial rows
  that a restart from a checkpoint holds during its first pass.

## Measurements

    build/release/ingest_benchmark synthetic:ratings=200000000 --threads 8 [--workers 8]
    python bench/ingest_events.py DIRECTORY 10-integer 10-text 10-text-shuffled --pairs 6000000

8 threads of an otherwise idle AMD EPYC VM. Several workers run in one process and pass packets in memory. The peak is
the resident size of the process, without the bundles that workers retain for a replacement.

| 200M generated ratings, 3 runs | Seconds | M rows per CPU second | Peak bytes per row | Bytes sent per row |
|---|---|---|---|---|
| 1 worker | 2.4 to 2.9 | 9.2 to 11.0 | 11 | 0 |
| 8 workers | 3.3 to 3.9 | 6.7 to 7.8 | 12 to 13 | 3.0 |

| 60M events of 6M pairs in Parquet, 1 run | Ingest | DuckDB's `GROUP BY` alone |
|---|---|---|
| Integer ids, in time order | 1.16 s, 426 MB | 1.56 s, 3,023 MB |
| Text ids of 36 and 22 bytes, in time order | 2.07 s, 545 MB | 4.33 s, 8,071 MB |
| Those in random order | 2.84 s, 696 MB | 4.45 s, 8,165 MB |

`journal/design/ingest-events.md` has the profile. For 1M pairs with text ids in time order, on 4 threads of a busy machine, one
worker peaks at 182 MB with 10 repeats and 163 MB with 100. Three workers peak at 268 and 311 MB together, and send 154
and 120 MB.
