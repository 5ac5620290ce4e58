# Ingest of event logs

**Problem.** Every row was encoded, sent and kept until all had been read, so 100 repeats per pair took four times the
memory of 10. Each stripe had its own item dictionary and item list, which made text ids cost 2.6 to 3.6 times as much
as integers. For 500M ratings, a third of the time went into zeroing and faulting fresh pages.

## Design

- **A log with compaction, not a hash table of pairs.** A table needs 24 to 32 bytes per pair at any time, also for the
  25B pairs that never repeat. The log takes 8 bytes per row and per run, and is only compacted once a sample of pair
  hashes shows repeats. The table was not built.
- **Partial sums are floats.** An exact sum is split into the few floats that add up to it, so a merged pair is again one
  to three ordinary rows, in the log and on the wire. A binned accumulator (28 bytes per sum) was rejected for its size.
- **Half-life by eras.** The newest time is unknown while rows are read, and finding it first would read CSV twice.
  Weights relative to a fixed date overflow. So each era of 32 half-lives has its own sum, scaled at the end.
- **Value statistics before the blocks.** A stripe is then sorted and packed in two reused arrays.

## Options that were built

An AMD EPYC VM with AVX2, otherwise idle, 8 threads, three alternating runs of `ingest_benchmark` on 200M generated ratings,
and one run each of `bench/ingest_events.py --pairs 6000000`. CPU seconds:

| Dictionaries | 200M, 1 worker | 200M, 8 workers | 10-integer | 10-text | 10-text-shuffled |
|---|---|---|---|---|---|
| 64 locked shards; batches of 8,192 rows are partitioned by shard | 23.6, 24.4, 24.1 | 25.5, 27.3, 28.3 | 7.1 | 14.4 | 17.1 |
| One table with atomic inserts; batches of 2,048 rows (kept) | 18.1, 21.7, 20.2 | 25.6, 29.9, 26.1 | 7.1 | 14.1 | 20.1 |

The guess that two fewer passes would save a third on event logs was wrong: they gain only with one worker on sorted
input. The shards were still dropped, because on a busy machine threads queued behind a preempted lock holder: 100M
ratings on 4 threads took 9.5 s of wall time for 20.8 CPU seconds. The other changes were made together and not timed
separately. For 100M ratings on 4 threads of a busy machine (single runs), they cut the peak from 17.5 to 11.0 bytes per
row and the system time from 5.4 to 1.8 s.

## Roofline and what remains

A rating passes through memory about 12 times at 8 to 12 bytes, about 110 bytes in all. At 10 GB/s per core that is 11 ns,
against 90 to 110 ns measured, so ingest is bound by instructions and cache misses. With 8 workers on generated plays, the
generator takes 29%, the record format 12%, the block sort 10%, dictionaries 8%, packing 5% and page zeroing 1.3%.

Text ids remain at about twice the time of integers. Of a text log's profile, lookups take 19%, hashing 8%, and copying
and validating the text 19%; without Parquet dictionaries, Snappy adds 21%, which alone is half the time of an integer
log. Resolving each entry of a Parquet dictionary once would remove most of the first three. It was not built, since
writers abandon the dictionary beyond about 25,000 long ids per row group, and real logs have more.
