# Ingest on a cluster

## Problem

With the copies to the standbys, ingest took 56 s for 25B plays on 500 machines of 2 cores, and 39 s for 6.4B on 128. Both have
50M plays per worker, which one process ingests in about 9 CPU seconds.

The machines are virtual. Their traffic passes through tunnels on their own cores, and their speeds differ by up to 2x. Each
figure is one run of `bench/submit_jobs.py --ingest-only`, unless stated. With `SPDLOG_LEVEL=debug`, workers log each round.

## Roofline

| Cost for a worker with 50M plays, of 128 | CPU seconds |
|---|---|
| Generating the rows | 2.4 |
| Other user time | 6.7 |
| First touch of new pages | 5.8 |
| Other system time, and the tunnels, for 0.7 GB received | 5 to 8 |

That is about 11 s on two cores of the median machine. All of it but reading belongs to a segment, so the slowest machine needs 18 s.

The surprise was the pages. The guest returns free memory to its host within seconds. Touching 1 GB of huge pages then took 2.3 to 4.4 s
on 16 machines, against 0.04 to 0.10 s for pages freed a moment before.

## Changes

| Change | Its own effect |
|---|---|
| Runs and item lists carry the gaps of sorted integer ids, and a stop takes 2 bytes instead of 4 | 3.3 to 2.5 bytes sent per row on 4 workers, for about 7 ns more per row |
| [Escape codes](packed-ratings.md#escape-codes) for rare play counts | A standby fetches 3.62 bytes per rating instead of 4.40 |
| Bundles wait until they fill 192 KiB. A relay had forwarded each packet as one small packet per group member | Reading on 128 machines: 13.3 to 11.3 s |
| Splits are assigned on request | The same round: 12.3 to 11.3 s with half of the splits on request. The slowest worker still read for 3 s longer than the others, so now all but two per thread are |
| Freed huge pages are moved into new buffers with `mremap`. Ingest's own buffer pool served only three kinds of arrays, and is gone | Not established: system time varied from 2 to 14 s between runs on a shared machine |
| Threads that wait for a dictionary to grow touch its new pages, and a large one fills to 7/8 | With 520M plays per worker, 7 of 8 cores and the network had been idle for 14 s of reading |
| A standby fetches parts from the owner and from the other standby | Two of 128 hosts sent only 40 to 60 MB/s, so their copies took 7 to 10 s and the median one 3.5 |
| Stored segments are written from the first pass on | Not measured alone |
| Block entries overwrite the sorted ratings | 8 bytes less per rating of a stripe that is being built. The peak is in an earlier round, and stayed |

## Result

Seconds for each step, with the median worker's own tasks in parentheses. The run on 128 machines lacks the changes to dictionaries and to
fetching, and had half of the splits on request. Two more runs there, each without one further change, took 25.6 and 24.6 s: the slowest copy varies more than those changes gain.

| | 6.4B on 128 | 25B on 500 |
|---|---|---|
| Reading | 11.3 (8.3) | 10.4 (9.2) |
| Merging pairs and moving users | 1.5 (0.7) | 2.3 (1.0) |
| Item rounds | 2.8 (1.6) | 5.4 (2.5) |
| Building stripes and samples | 1.9 (1.1) | 3.6 (2.0) |
| Copies to standbys | 10.0 | 6.7 |
| **Ingest** | **28.1** | **28.6** |

For the event log of `ingest-events.md`, text ids take 2.47 to 2.61 s and integer ids 1.57 to 1.65 s (`dsgd train`, 4 threads of a busy machine, three runs).
That is 1.56x, against a target of 1.5. Release 0.3.0 took 2.67 to 2.86 and 1.40 to 2.06 s in alternation. Short ids are now copied and
compared in chunks; most of the remaining difference is cache misses on their text.

## What failed or was not built

- **A faster generator.** Shorter loops and a vectorized product left its time unchanged, and were dropped.
- **No relays.** That would save a quarter of the bytes, but each of 500 workers would open 500 connections, and a first packet to a
  new peer can take seconds on these machines.
- **Copying stripes while others are built.** On 2 cores both are limited by the CPU, and building takes 2 s. It would need the standbys to be
  chosen before ingest ends.
- **The first pass before the copies are complete.** A crash would then repeat finished work, and a late standby would need a snapshot of
  the rows, which is larger than the ratings.
- **Packing ids, counts and routes.** They are a fifth of a segment, and have many readers.

## Memory estimate

25B plays on 40 machines of 32 GB were refused at 8.1 GB per replica, for four replicas. On 48 machines, three replicas peaked at 15.5 GB in
all. The estimate took 4 bytes per rating and unpacked parcels. It now takes 3 bytes for small values, and half the size for parcels of compact rows,
which gives about 17.4 GB there. Halving all parcels was wrong for a small job: 150M plays with 1.2M items on 12 workers peaked at 807 MB, against 640.
So the first 128 MiB count in full.

## Eight machines of eight cores

For 2B ratings, a worker received 0.8 GB in the shuffle and 1.9 GB of copies, and used 81 CPU seconds. Seven hosts of the first cluster copied at
290 to 390 MB/s, near the 320 to 420 of `bench/link_rate.py`, and needed about 16 s in all. The eighth had half their speed, and ingest took 29.6 s.
The guesses that the copies lacked peers or waited for new receive buffers were wrong.

| Change | Its own effect |
|---|---|
| A log's next huge pages are touched outside its stripe's lock. A fault takes 6 ms, and every merging thread soon waited for that lock | Busy cores while reading: 4.5 to 6.5 before, 7.3 to 7.8 after, on different clusters |
| The generator computes values in batches of 16, which vectorize. Without whole batches, the scalar remainder kept two thirds of the time | From 12% of a local profile to 5% |
| [Groups with their own widths](packed-ratings.md#groups) | 0.44 bytes less per rating |
| Copies omit the byte positions that are 0 in all ids or counts of a slice | About 0.2 bytes less per rating (calculated) |
| Copies travel in slices of 32 KiB, most of which need no reassembly | Not measured alone |
| Cached huge pages are reused at their address | A slow host had spent 3.9 s instead of 0.8 on merging pairs, much of it in the locks and interrupts of `mremap`. Not measured alone |
| The rows' pages are touched during the copies | The first pass took 2.1 s instead of 3.5. The copies are somewhat slower for their first 2 s |
| The sample reads item ids from the dictionary, not from a copy | Removes a serial step of up to 2 s with 60M items. Not measured afterwards |

On one cluster, reading took 4.7 and 4.3 s instead of 6.4, and ingest 15.5 and 14.1 s instead of 16.7. **The copies took 7.7 and 7.2 s, against 7.4**, despite 15% fewer bytes:
the slowest receiver set their end.

Dealing out one first split per thread instead of two would spare a host that only has time to merge. It was dropped for synthetic splits of half the size.
Copying stripes while others are built would save at most 1.3 s. The largest remaining cost is a slow host in a cluster's first job, before any speed is learned.
Two seconds of reading do not identify it: a second host looked as slow for that long, and then recovered.

On a further cluster the two builds alternated, each on newly started processes. The links' drift, which made the copies take 4.7 to 9.4 s, exceeds the gain.

| Ingest seconds | Before | After |
|---|---|---|
| 2B ratings | 12.7, 15.9, 17.5 | 12.9, 10.7, 16.8 |
| Of that, reading | 4.9, 4.9, 7.9 | 4.3, 3.8, 4.4 |
| 500M ratings | 3.6, 3.5, 3.9 | 3.3, 3.0, **5.4** |
