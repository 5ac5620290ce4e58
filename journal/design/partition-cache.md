# The cache of partitions

**Problem.** A night read, parsed, shuffled and interned 28 days of events, of which 27 were unchanged. A worker of the largest job has
1B events, 500M pairs, 10M users and 40M items with text ids, and shares 24 GB of disk with segments and shards.

## Design

`src/ingest/cache` has the code. Each worker keeps one **snapshot**: its users in hash order, each with its pairs and an entry per row,
and a dictionary of items. Round 2 of [ingest](ingest-design.md) decodes it, adds the rows that were read, drops the expired partitions,
weighs the rows, and encodes the next snapshot, in one pass over each user. Ids are hashed and looked up once per job, not per day.

- **Rows, not sums.** A decayed row is rounded before it is summed, so a sum per day would change the bits. A row whose time is its
  partition's takes 1 byte, a time of day 3 to 5 more, and a pair 3 or 4.
- **Keys.** A partition's key covers its files' versions, their layout and every input option that is not applied later
  (`io/input_partitions.cc`). A new option is in it by default. The snapshot's own key has the seed and the validation fraction.
- **Facts.** Every split yields `RowFacts`: counts by day, the pair sample, the digest, skipped rows and the evidence for checks. A job's
  totals follow from the facts, whether they were read or cached. A partition serves another job if that window selects the same rows, and
  no count straddles its validation time or a bin of its half-life. Otherwise it is read.
- **The plan.** Workers load and verify their snapshots while worker 0 lists the input, and offer hash ranges and keys. Worker 0 gives each
  hash to the offer with the most rows. A partition that the **sources** cover is not read. One that they cover in part is read for the other users.
- **Moved ranges.** A source sends the blocks that another worker needs, with only their items. They are bundles of round 0, so the
  recovery of that round applies. If a source's worker is replaced, its partitions are read again for its users.
- **Memory.** Recorded rows are neither combined nor compacted, so the plan records the newest partitions that fit into half of the memory,
  and the others take the ordinary path. Later jobs add them. The next snapshot is dropped under memory pressure. A user's rows are
  processed in slices: whole, a guest id's took 200 bytes each and failed a job that fits without the cache. If recorded rows still exceed
  a worker's memory, the job ingests again without the cache, and so does every later night with that skew.
- **Storage.** A snapshot is an entry of the [segment store](stored-segments.md), under its job's dataset. It is written after ingest and
  before the segments, evicted after them, and replaces the previous one when its job has succeeded. It is then read into the page cache, which
  direct writes bypass, so the next job does not wait for the disk if the memory has stayed free.
- **Speeds.** Ranges follow the [workers' speeds](unequal-segments.md), and so does their order. Planned speeds now change only when a worker's
  share is off by 15%. Moving 4 GB at 150 MB/s takes that part of a night of 180 s; the threshold is calculated, not tuned.

## Options that were not built

| Option | Why not |
|---|---|
| A file per day against a lasting dictionary | Only 1/28 is written per night. But a pair's item is stored on each of its days, the merge has 28 inputs per user, and compacting the dictionary rewrites them all |
| A cache at the readers | It survives any change of ranges, but shuffles and interns all rows every night |
| Sorted items with gaps | 50 items of 40M still need 20 bits each, and a new dictionary would need another sort |
| A second copy of each snapshot | It would spare the read after a lost disk, for 4 GB more on the link and the disk every night |
| Weighing the log's end by training rows only | It needs the held-out rows of each day. They now count, as they did with a refit |

## Measurements

`dsgd generate --days 30 --users 560000 --items 2000000`: 94M plays and 37M pairs in a window, in Parquet with text ids. The options are
a night's. Four workers with one thread each share four CPUs of a Zen 5 VM whose load average was 40 to 130, so times vary by a third.

| Ingest seconds on a cluster, with the copies to the standbys, alternating | Runs |
|---|---|
| Release 0.5.0 | 23.4, 18.6, 16.1 |
| Cold, which also makes the snapshots | 13.9, 10.4, 10.4 |
| A night | 6.0, 4.8, 6.2 |
| DuckDB 1.5.1, only the decayed sum of the same pairs, on the same CPUs | 9.4, 9.8, 9.9 |

| `ingest_benchmark --nights 2 --workers 4`, one run each | CPU seconds, cold | A night |
|---|---|---|
| No cache, with the changes of the next rows | 46.9 | |
| The first version | 41.2 | 19.3 |
| Plain pairs are summed without branches or a sort; two hashes less per row | 31.8 | 13.7 |
| The text of displaced ids is prefetched | 26.5 to 29.4 | 12.5 |
| The same with every worker's range moved (`--rotation 1`) | | 14.2 |

The goals were a half and a quarter of 0.5.0. The cold runs took 0.56 to 0.64 of it and the nights 0.26 to 0.38, with the gains of the later rounds included.
The prefetch is within the noise here. It took `PairStore::IndexIds` from 15.5% to 13.7% of a CSV log's profile. The snapshots have 389 MB. Round 0
sends 2,144 MB cold, against 1,572 MB with a combiner, 77 MB in a night, and 465 MB if every range moves.

One worker with 250M generated plays, 101M pairs and 30M items took 105 CPU seconds cold and 53 for a night, with a snapshot of 1.5 GB.
Of that night's 14.3 s, reading took 0.5 s and round 2 took 4.5 s. The rounds after the merge are the rest.

We had guessed that decoding and encoding would dominate round 2. At first they were a third of it, and the general merge of sums, with its
sort and a lookup of each sum's era, was the rest.

Ingest of 20M rows of CSV with text ids by `dsgd train` had become slower than in 0.5.0. With a stalled copy of each id removed, and no search for
digits in long ids, it takes 1.37 to 1.70 s against 1.69 to 2.00 s (three alternating runs).

## What remains

- A lost snapshot costs a read and a parse of every partition, although only its users' rows are sent.
- A worker that ran two slots offers only one of their snapshots, so the night after a crash in ingest may read everything again.
- A job reads and rewrites the whole snapshot. At 150 MB/s the read alone would take 27 s, unless the page cache has it. Separate disks were not measured.
- Cold traffic follows the rows, so it is higher than before for logs with many repeats.
