# Stored segments

## Problem

Segments were only in memory. A job that lost every replica of one read its whole input again, and failed if that had
changed. Every job of a sweep repeated the same ingest.

## Decisions

The alternatives were rejected by reasoning, and not built.

| Choice | Alternative | Why not |
|---|---|---|
| A cache beside the blob store | Segments as blobs | A blob that cannot be written takes the node out of service, and the leader repairs lost ones. Both are wrong for data that can be recomputed |
| Whole segments, on the same number of workers | Stripes that any number of workers can use | A block's item indices are positions in its segment's routes, so other boundaries need most of ingest |
| Every replica writes its own copy | Only the owner | Standbys would fetch the ratings again, and one lost disk would need the input |
| A checkpoint's shard goes straight to its stripe | Ingest's shuffle of initial rows | The grid and the row order are the same |
| The rows of a warm start are stored with the segment | The same shuffle | It needs both partitions and a round among all workers. The cost is that another warm start cannot reuse the segments |
| A worker without matching segments ingests at once | Every job first asks all workers | That adds a commit and a listing to each job with a new input |
| Inode and status change time | Size and modification time | `touch -r` and `rsync -t` keep both after an edit |
| The same | A hash of the content | It reads the whole input in every job, and twice in the first |

The status change time has the resolution of the kernel's tick, so a second write within one tick would be missed. As in
Git's index, a file that changed just before it was listed is therefore never taken as unchanged.

## Measurement

`bench/stored_segments.py`: 40M generated ratings on a local cluster of 4 workers with one thread each, on an AMD EPYC with
32 vCPUs and a load average of about 100. The time until training starts, in three alternating runs, was 3.94, 3.83 and 3.89 s
with ingest, and 0.85, 0.92 and 0.75 s with stored segments. All six gave one digest. What the writes cost a job on separate
machines has not been measured.
