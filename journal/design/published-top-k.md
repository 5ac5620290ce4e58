# Published recommendations

## Problem

In 0.3.0 every worker read the job's whole input again for the known items, and indexed all items from the published parts.
After an edit that kept a file's size and time, 23% of the recommendations were training pairs. At 60M items a worker needed
42 GB, and reading the input took 5 to 10 times as long as the ranking.

## Decisions

The alternatives were rejected by reasoning, and not built.

| Choice | Alternative | Why not |
|---|---|---|
| Replicas save their blocks as blobs of the version | Read the stored segments | They are a cache: eviction, a size of 0 or a new release would fail the publication |
| The same | Rank before the run is released | An unreachable bucket would hold the queue, and nothing could be repeated |
| Blocks are copied as they are | Lists by user, without values | Three replicas would sort them on the path to the commit |
| Ingest keeps a 64-bit hash of each item that visits a segment | The item's index in its column | A block's item is an index in the segment's routes. Resolving it needs every segment's routes, or another round of ingest |
| The same | The id | Its size is unbounded. Equal hashes among a segment's home items are an error, with a chance of 2e-7 for 60M text ids on 500 workers |
| Item chunks in order of norm | Fetch the shards | 87% of their rows are users, and no bound could skip one |
| The same | Send the users around the ring | There are 6.7 times as many, and their known items would travel too |

A worker fetches a group of chunks only if its largest norm and bias could still change a ranking. Chunks are temporary blobs.
Ranking starts at one copy, since a cluster that has lost workers may never reach three; losing the only copy restarts the attempt.

## Measurement

`bench/published_top_k.py` on three workers with one thread each, on three cores of a busy AMD EPYC; rank 128 and top 10.
`model publish` for 100M generated plays, in three alternating runs:

| | Without top-k | With top-k | Peak per worker | The job's commit |
|---|---|---|---|---|
| 0.3.0 | 1.1, 1.0, 1.0 s | 13.1, 15.0, 16.7 s | 251 MiB | 2.2, 2.8, 1.2 s |
| Streamed | 1.0, 0.9, 1.0 s | 6.9, 6.4, 6.7 s | 1,137 MiB | 3.7, 2.7, 2.7 s |

So with few items it uses more memory than before, since it holds all of a worker's users if half of the limit allows. With 1.6M items
(`synthetic:ratings=40000000,ratings_per_item=25,ratings_per_user=25,seed=11 --memory-limit-mib 512`) two publications in a row
peaked at 371 and 439 MiB, and took 9.3 and 9.0 s. The index of 0.3.0 would take 1.1 GB.

- In one `perf` profile of a worker at 100M, known items were about 18% of the publication's CPU time: 7% to decode and regroup the
  blocks, and the rest to map them to each group's rows. Generated data prunes best, so the ranking is unusually cheap there.
- A worker fetched 42% of the items, prefetches included.

## Deleting stored segments

The leader sends the datasets to keep, not those to delete, because a record of deletions would have to outlive any worker's absence.
The price is that a failed job's segments go at the next deletion or session. A load that times out now only hides its segment, and doubles
that segment's timeout; otherwise a job could alternate between slow holders forever.
