# The cache of partitions

**Problem.** A night read, parsed, shuffled and interned 28 days of events, of which 27 were unchanged. A worker of the largest job has
1B events, 500M pairs, 10M users and 40M items with text ids, and shares 24 GB of disk with segments and shards.

## Design

`src/ingest/cache` has the code. Each worker keeps one **snapshot**: its users in hash order, each with its pairs and an entry per row,
and a dictionary of items. Round 2 of [ingest](ingest-design.md) decodes it, adds the rows that were read, drops the expired partitions,
weighs the rows, and encodes the next snapshot, in one pass over each user.

- **Items keep their indices.** The dictionary is stored in (hash, id) order. A job merges the new day's items into it without a hash table, gives them free indices, and never sorts it again.
  Pairs are translated only if they come from a second snapshot. The ids of expired items stay for one more job.
- **Indices follow the hashes.** Seven passes visit the items in hash order, and each missed the cache for every item. So a cold job renumbers them: by the bit width of their first index, which keeps popular items together,
  and then by hash. A new item takes the index of an expired one from its chunk.
- **Rows stay grouped by pair.** The new rows are inserted in place, and a pair's sum is the difference of two prefix sums, if those are exact. Only pairs with several series take the general path.
- **Rows, not sums.** A decayed row is rounded before it is summed, so a sum per day would change the bits. A row whose time is its
  partition's takes 1 byte, a time of day 3 to 5 more, and a pair 3 or 4.
- **Keys.** A partition's key covers its files' versions, their layout and every input option that is not applied later
  (`io/input_partitions.cc`). A new option is in it by default. The snapshot's own key has the seed and the validation fraction.
- **Facts.** Every split yields `RowFacts`: counts by day, the pair sample, the digest, skipped rows and the evidence for checks. A job's
  totals follow from the facts, whether they were read or cached. A partition serves another job if that window selects the same rows, and
  no count straddles its validation time or a bin of its half-life. Otherwise it is read. The counts by day [have a budget](../bugs/memory/cache-metadata-exceeds-limit.md).
- **Verification.** Each job compares the rows that it merges with [a checksum from when they were read](../bugs/storage/wrong-snapshot-changes-every-night.md).
- **The plan.** Workers read the headers of all their snapshots while worker 0 lists the input, and offer hash ranges and keys. `CachePlanner` gives each
  hash to the offer with the most rows. A partition that the **sources** cover is not read. One that they cover in part is read for the other users.
  Only the chosen snapshots are loaded, while the new day is read. A slot whose load fails ends, and starts again as its own replacement.
- **Moved ranges.** A source sends the blocks that another worker needs, with only their items. They are bundles of round 0, so the
  recovery of that round applies. After a loss, any worker that has the source's rows serves it. Otherwise the partitions are read again for its users.
- **Lost workers.** Those rows are 17 GB on one link, so a lost slot waits 10 s per GB of snapshot for its own worker, or an eighth of that if [a copy](../bugs/storage/lost-cache-doubles-night.md) exists. It then goes to a spare, or else to the copy's holder. It merges them as they arrive once they exceed
  an eighth of its memory: holding them had ended in the kernel's OOM killer. A worker that ran two slots keeps and offers both snapshots.
- **Memory.** Recorded rows are neither combined nor compacted, so the plan records the newest partitions that fit into half of the memory,
  and the others take the ordinary path. Later jobs add them. The next snapshot is dropped under memory pressure. A user's rows are
  processed in slices: whole, a guest id's took 200 bytes each and failed a job that fits without the cache. If recorded rows still exceed
  a worker's memory, the job ingests again without the cache. [No later job remembers that](../bugs/memory/failure-disables-cache.md).
- **Storage.** A snapshot is an entry of the [segment store](stored-segments.md), under its job's dataset. It is written after ingest and
  before the segments, evicted after them, and replaces the previous one when its job has succeeded. It is then read into the page cache, which
  direct writes bypass, so the next job does not wait for the disk if the memory has stayed free.
- **Speeds.** Ranges follow the [workers' speeds](unequal-segments.md), and so does their order, so a new plan moves nearly every snapshot and shard: 160 s on 128 machines, or 0.6 of a night's training (we had calculated 35 s). Among 128 shared hosts, some share is off
  by 15% every night. So once a job has cached partitions, the plan changes only when the earlier jobs' speeds would have saved that much in the later ones. Noise gives no such saving, and short jobs count little.
  At first only a job that had *reused* partitions waited for this. The cold job, and any small job between two nights, therefore replanned at once and moved every snapshot.
  Each job also added a fourteenth of that cost, so that a worker that was left out is tried again. With noisy speeds, that moved all snapshots every 14 nights for no gain. It now counts only while a worker is left out.

## Options that were not built

| Option | Why not |
|---|---|
| A file per day against a lasting dictionary | Only 1/28 is written per night. But a pair's item is stored on each of its days, the merge has 28 inputs per user, and compacting the dictionary rewrites them all |
| A cache at the readers | It survives any change of ranges, but shuffles and interns all rows every night |
| An item's rank as its index, and gaps between a user's items | It saves a byte per pair. But every night would translate all pairs, and popular items would no longer share cache lines |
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

### Sorted items and grouped rows

| CPU seconds of round 2 in a night | Before | After |
|---|---|---|
| `ingest_benchmark`, 53M pairs on 4 workers, one run each | About 12 | 5.6 to 6.9 |
| A worker with the largest job's users and pairs on separate machines, with 6M and then 30M items in all | 62 | 33 |

The checksums were unchanged. Prefetching the bitmap of used items then took `AddRecord` from 2.2 to 1.1 times `SumPlainPairs`, and a queue of prefetched counters took `SumField` from 2.2 to 1.1 times it.
Reading a snapshot's files on all threads took the load from most of a night's `Read` of 10 s to 1 or 2 s. One host of 16 still needed 4 s for its new pages, and the plan waits for every offer.

### From Parquet files

`dsgd generate --days 29 --seed 211` with 280,000 users and 1M items, or 10,000 and 40,000, and a night's options at rank 8. Four workers of one thread, or four threads of `train`, share four CPUs with SeaweedFS.
The machine's load average was 90 to 250. The releases alternate, and `submit` includes the copies to the standbys. In each release, `train` gave the digest of the night on S3.

| Ingest seconds | 47M plays: 0.5.0 | Now | Ratio of the sums | 1.7M plays: 0.5.0 | Now |
|---|---|---|---|---|---|
| `submit`, cold, local | 13.5, 14.7, 12.3 | 9.0, 6.6, 7.1 | 0.56 | 1.21, 0.92, 1.00 | 0.80, 0.99, 0.86 |
| `submit`, a night, local | 11.4, 12.0, 10.1 | 4.2, 3.3, 3.4 | 0.32 | 0.68, 0.68, 0.85 | 0.62, 0.58, 0.66 |
| `submit`, cold, S3 | 14.9, 14.9, 14.9 | 9.5, 9.0, 10.3 | 0.64 | 1.15, 1.22, 1.06 | 1.07, 1.29, 1.07 |
| `submit`, a night, S3 | 12.8, 12.0, 11.9 | 4.3, 3.8, 3.2 | 0.31 | 1.00, 0.89, 0.95 | 0.54, 0.70, 0.62 |
| `train`, local | 12.2, 10.1, 9.3 | 7.8, 5.8, 4.3 | 0.57 | 0.68, 0.39, 0.56 | 0.28, 0.29, 0.29 |
| `dsgd.train` in Python, S3 (0.5.0: its command) | 10.2, 9.3, 11.2 | 9.7, 9.2, 5.9 | 0.81 | 0.63, 0.84, 0.72 | 0.50, 0.56, 0.55 |
| DuckDB 1.5.1, only the decayed sums, local | | 22.0, 12.9, 7.5 | | | 0.38, 0.40, 0.53 |

So the goals of a quarter and a half are still missed at this size, and a small input gains little.

## What remains

- Without a copy, a lost disk costs a read and a parse of every partition, and 17 GB on one link. Merging those rows on all workers first would still send 10 GB, calculated, since each part needs its items' ids.
- A job reads and rewrites the whole snapshot. At 150 MB/s the read alone would take 27 s, unless the page cache has it.
- A night whose ranges move sends 4.5 GB per worker over at most two connections.
