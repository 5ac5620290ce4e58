# A wrong but well-formed snapshot changed every later night

**Found by** an independent tester (a language model), with [the malformed snapshot](malformed-snapshot-fails-every-night.md). If a cached value or id changed before the snapshot's digest
was computed, as by a memory error, each night trained on it and copied it into the next snapshot, until the day expired.

**Cause.** The digest covers the bytes that were written. Nothing linked those to the rows that had been read.

**Fix.** A reader adds a checksum of its rows to the partition's facts (`ingest/cache/row_checksum.h`). Every job sums the same over all recorded rows that it merges, on all workers,
and compares the two totals after that round's reduction. A difference is corruption, so the next attempt reads the input again. The checksum covers each row's user, item, partition, time, value and held-out flag.
Expired partitions are in neither total. An excluded user's term is stored with its key, since its range may move to another worker or be read again.

| Option | Why not |
|---|---|
| `RowFacts::content_digest` | It hashes the item with the user's hash as the key, so a check would hash a text id per pair. A product of separate factors reuses the hashes that the dictionary has |
| A checksum per record | It needs no reduction, but misses a lost record and any damage between the reader and the merge |
| Subtracting excluded users from the partition's checksum | It needs a sum per partition over all workers, and is wrong once a range is read again |

**Cost.** `ingest_benchmark synthetic:users=200000,items=1000000,days=30,first_day=2027-01-01 --plays --workers 2 --threads 2 --nights 2`, with a window of 28 days, a half-life of 14 and a refit: 13M pairs.
The builds alternated on two CPUs of a machine whose load average was about 100, and gave equal segments.

| CPU seconds | Before | After | Share of the new functions in `perf` |
|---|---|---|---|
| Cold | 19.2, 17.8, 22.5 | 23.5, 19.8, 22.5 | 3.7%, and a part of the 5.5% that hashes ids |
| A night | 6.7, 5.9, 7.1 | 6.3, 6.1, 6.9 | 2.7% |

The merge takes 4 more bytes per item. Snapshots have format 3, so the first job after the upgrade reads all days.

**Limits.** Random damage passes with a probability of about 2^-31. The other facts of a partition, such as its row counts and its pair sample, have only the digest.
An excluded user leaves 32 bits per partition that depend on its rows, until the partition expires.

**Tests.** `PartitionCacheTest.NoFlippedBitOfACachedRowChangesTheResult`, and `test_a_night_replaces_a_malformed_snapshot_whose_digests_match[True]`.
