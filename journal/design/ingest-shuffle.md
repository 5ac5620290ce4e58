# Ingest shuffle

**Problem.** Ingest competes with about ten epochs at 30M updates per second per core, so it needs several million
ratings per second per core. It must also fit into about 30 bytes per rating and send few bytes, for ids of any type.
The grid size, and with it the destination of a rating, is known only after repeated pairs have been merged.

## Design

These choices were reasoned; the alternatives were not built.

- **One variable-length record for every id type.** Fixed records take 20 bytes and cannot hold text. Replacing ids by
  64-bit hashes would merge two of 400M text ids in about 0.4% of jobs. The record omits a repeated user and the zero
  half of a value; 8 workers send 6.7 to 6.9 bytes per generated rating.
- **Shuffle to a predicted grid, then move.** Reading everything first would not overlap reading with the network. The
  round that moves users for balance also corrects a wrong prediction, so there is no second code path.
- **Indices in hash order.** The worker of an item's hash range can then describe a stop in 4 bytes without an id, and a
  segment builds its routes with one counting sort. A row spans several cache lines, so ordering by popularity would
  share few lines. No generated data set up to 1B ratings needed a jump entry.
- **Statistics per stripe.** The order within a stripe is defined, so sums in double, combined in stripe order, have the
  same bits on any cluster and need no exact accumulator.

## Speed

100M ratings from Parquet, one worker, 8 threads, three alternating runs on a shared 32-vCPU AMD EPYC VM (load average
about 30). System time varied from 1.8 to 7.3 s regardless of the version, so the table gives user time. Each row
includes those above it.

| Change | User CPU seconds | Gain of the median |
|---|---|---|
| First version | 12.28, 12.28, 12.87 | |
| Inline the record writer and table lookup; id lengths from a constant instead of a load | 12.06, 12.22, 12.37 | 0.5% |
| Group by runs of one user instead of by rating; prefetch when listing items | 11.36, 11.44, 11.85 | 6% |
| Block sort: cursors in first-seen item order, batches with prefetch, no call per value | 10.23, 10.33, 10.66 | 10% |

Inlining was a wrong guess: `IdTable::Insert` took 10% of the profile, but in cache misses and mispredicted probes, not
in calls. In the block sort, cursors in index order had put each popular item's cursor on a cache line of its own,
behind a second dependent load.

Heap trimming took 0.1 s at the end of a run, on one thread, and now runs in a task beside the next phase.

With 1,000 workers, 44% of the time of the simulated test went into scanning every peer for queued messages. A set of
the peers that have any cut the test from 11 s to 4.7 s.

## What remains

In the last profile: decoding records and dictionary lookups 18%, zeroing of new pages 6 to 12%, building blocks 10%,
Parquet decoding more than 10%, writing records 6%, item lists 8%. One item dictionary per worker instead of one per stripe
would remove the item lists and most insertions, and reusing temporary arrays would save part of the page zeroing.
Both were built later (`ingest-events.md`).

Scaling stops at about 16 threads, for two measured reasons. The first touch of 2.3 GB took 0.9 s on this VM in a test
that does nothing else, against 0.03 to 0.06 s for pages freed a moment before. With such recent pages, the reading
round on 32 threads still took 0.61 to 1.35 s, and 0.27 and 0.38 s with `MALLOC_TOP_PAD_=67108864` and
`MALLOC_MMAP_THRESHOLD_=33554432`. Raising the trim threshold instead (0.70, 0.73 s) or changing Arrow's memory pool
(0.67, 0.93 s) did not give that gain, which points to threads that contend while their heaps grow in small steps.

## Heap growth

`strace` counted 6,108 `mprotect` calls in the reading round of 100M ratings on 32 threads, against 69 in all later
rounds. glibc grows a thread's heap by exactly what each allocation lacks, and each call takes the address space's lock,
which page faults also need. `M_TOP_PAD` makes the heap accessible in one step. Ingest from Parquet, in three alternating
runs on a quiet 32-vCPU AMD EPYC VM, took 1.67, 1.99 and 1.87 s by default and 0.80, 0.80 and 0.75 s with the two
settings above. Peak memory rose from 2,226 to 2,272 MB. `dsgd train` applies them. Workers do so only during ingest,
because an idle one would keep up to 64 MB per heap (`memory.md`).

## Text input

The row count of a CSV file was estimated from its first 2 MB. Ids are shortest there in a sorted file, so the estimate
predicted too large a grid, and every rating was shuffled twice. The sample is now eight windows along the file. The
same commit passes ids by reference, inlines the parsing of values and prefetches the text of ids; the changes were not
timed separately. User CPU seconds, three alternating runs on the shared machine (load average above 130):

| | Before | After |
|---|---|---|
| 100M rows of TSV, integer ids | 22.55, 22.42, 21.79 | 15.24, 15.62, 16.28 |
| 20M rows of TSV, text ids of 16 to 17 bytes | 6.44, 5.57, 6.46 | 6.50, 5.69, 5.05 |

With system time, text ids reach 2.6M to 3.1M rows per CPU second, and their gain is within the noise. For integer ids,
Arrow's tokenizer takes 36 ns per row, the two ids 16 and the value 18.
