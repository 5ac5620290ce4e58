# The bytes of the first round

## Problem

A cold job, and any job that has lost a [snapshot](partition-cache.md), is bound by the links: a worker of the largest job receives 1B events with text ids. They took 30 bytes each, and
[on 128 machines](../measurements/where-the-time-goes.md) relays doubled that to 56 GB and 452 s. A byte there also costs 8 core-nanoseconds.

## Roofline

A generated item id has 105 bits of information and a user id 128, with 9.5 events per user and day: 14.8 bytes per event. Numbers in place of ids would need about 4.

## Options

| Option | Bytes per event on 128 workers | Verdict |
|---|---|---|
| Before | 60 | |
| **No relays up to 256 workers** | 30 | Chosen. Training connects every pair of workers anyway |
| **Send only the bits in which ids differ, and each run's kind and time as a difference** | 17 | Chosen. Ids of 22 base-62 digits would take 20 |
| A dictionary per pair of workers | About 17, calculated | A pair shares 7.8M events, of which half have a new item. The receiver would map 500M codes |
| 64-bit hashes, with each text sent once and a keyed digest as the check | About 11, calculated | Readers need a dictionary too, at 150 ns per event, and a replacement does not hold the texts that its predecessor offered |
| Number the items globally before the shuffle | About 9, calculated | Every reader holds its 7 GB until then, and a lost reader invalidates the numbers |

`id_shape.h` learns the varying bits from the ids themselves, so it handles UUIDs, prefixes and decimal text alike. Ids of another length than most, below 6 or above 64 bytes, or with non-ASCII characters travel as before.
A writer now has one stream per worker instead of per stripe, so that a piece is long enough to carry its shapes.

## Measurements

    ingest_benchmark synthetic:users=800000,items=8000000,days=30 --plays --time-column day --half-life 14d --refit \
      --since 2027-01-01 --until 2027-01-29 --validation-after 2027-01-28 --workers 4 --nights 2

The first round sends 1,720 MB instead of 3,070 cold, and 62 instead of 110 in a night. The machine was busy, so CPU time is given relative to the generator's in the same profile.

| Variant | Writer | Reader |
|---|---|---|
| Plain ids | 0.43 | 0.33 |
| Bits gathered by six shifts and masks in SSE2 | 1.32 | 1.04 |
| **PEXT and PDEP, and a shortcut for the value 1** | 0.68 | 0.62 |

That is about 15 ns more per event, against 105 core-nanoseconds less for its bytes on those machines. On one machine it is a small loss. We had guessed that the portable form would be limited by its instruction count; its chain of 25 dependent vector operations was the limit.


## Tags and repeats

A packed id with the value 1 now has no tag, and a row that equals one of the 64 before it in its run takes one byte. The first round of [the night's benchmark](ingest-rounds.md#the-night-of-27b-pairs) sends 101 MB instead of 123,
and 2,860 MB instead of 3,458 cold. Rows in time order have runs of one, and gain only the tag. A shared list of the 64,000 most popular ids would save another fifth, calculated, but readers would have to wait for a sample of the input.

## A slow peer

On 64 machines the cold read received 105 MB/s per worker, while the copies reached 240 MB/s on the median worker and 124 on the slowest. Every batch has rows for every peer, so the 32 MB that a reader could queue
filled with those of the slowest one. These are the seconds of a fluid model with three seeds: 64 links of 250 MB/s, of which 6% are at 100 MB/s for 10 s. It was not measured on machines.

| A reader waits at | 14.8 GB per worker | 0.53 GB |
|---|---|---|
| 32 MB | 105, 102, 102 | 5.3 |
| 32 MB, counting at most 1 MB per peer | 76, 79, 74 | 5.3 |
| **288 MB; built as 4 MB per worker, within a sixteenth of the spare memory** | 71, 73, 71 | 5.3 |

On 32 machines, the cold read took 90 s instead of 117 with the smaller rows alone, one run each. A night's read is shorter than a slow period, so it takes as long as its slowest receiver in any case.
