# Sending each item id once

## Problem

Every worker sent the id of each of its items to the worker that counts it, and twice with `--min-item-pairs`. With 44M of 60M text ids on each of 40 workers, that is
1.1 GB per worker and list, although each id is needed once. Equal hashes must never merge two ids.

## Options

| Option | Bytes per item and worker | Verdict |
|---|---|---|
| Ids, compressed | About 18 | Little gain |
| A 128-bit hash as the identity | 16 | Little gain, and it trusts a hash that is not cryptographic |
| Merge the lists along a tree or ring | 25 | Each worker still sends its own distinct ids |
| **Offer 40-bit hashes, request each id from one worker, and verify each offer by the SHA-256 digest of its ids** | 3.5, and 1 for each list of counts | Chosen |

No exact test of equality is shorter than the ids, so the check has to be a digest. A bucket in which two ids share their 40 bits fails it, and that bucket's lists carry ids as before.
So does the list of a worker for the items that moved users bring. A collision therefore costs bytes and never changes the result. With 30,000 items per bucket, one bucket in 2,400 has one.

Integer ids already travel as gaps, and make no offers. They pay for four empty rounds.

## Result

With 4 workers and 1.57M items, all item lists took 27 MB instead of 265. SHA-256 took 0.2 core-seconds, or 43 ns per listed item on both sides together.
[The other changes](ingest-rounds.md) have the benchmark.
