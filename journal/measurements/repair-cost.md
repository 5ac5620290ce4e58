# What a crash costs without a spare

## Problem

Killing one of 8 workers during a job of 2B ratings on 8 x 8 cores took it from 70 s to 102 s. The target is 15% more.

    bench/submit_jobs.py JOB JOB --kill-pid PID --kill-after 10 ...

`JOB` is `synthetic:ratings=2000000000,seed=11` with its test split. Each row is one pair of jobs, and the rows are from **different clusters** of
virtual machines, whose speeds differ. The job with the crash came second, so it had warm pages and learned speeds. That understates the cost.

| Seconds: clean, with the crash | Ingest | Training | Commit | Total | Until three replicas |
|---|---|---|---|---|---|
| Before | 18.0, 17.2 | 54.6, 65.8 | 6.5, 8.8 | 79.2, 91.8 | 23 |
| With the first three changes below | 15.9, 12.0 | 36.1, 41.5 | 1.4, 3.7 | 53.5, 57.2 | 21 |

In the first row the epoch of the crash took 25.5 s instead of 14.4, and later ones 16.1 instead of 15.4. So our guess that the fourth replica is the main
cost was wrong on that cluster. The ring stopped twice for 5 s, each time for snapshots of about 1.2 GB, which a receiver's event loop accepted at 250 MB/s.

## Changes

Their separate gains were not measured.

| Cause | Change |
|---|---|
| A generation voided the snapshots in transit, so the coordinator delayed further joins until the first had ended | A snapshot stays valid while its segment keeps its owner, and joins overlap |
| Sources stopped when a joiner's parcels filled their window, after about 2 s | They may also retain as many bytes as the segment has rows, if the memory limit allows |
| After 1 s of a commit, the leader ordered gigabytes of copies of shards that their replicas were still writing | It orders them only when no first or second copy has been written for 1 s. One slow disk is still bypassed |
| Each generation requested all unconsumed parcels again | It requests them from the first incomplete sub-epoch. Not measured on machines |

## What remains

In the second row the epoch of the joins took 16.4 s instead of 9.6. Calculated from 8 ns per byte and 3 core-seconds per GB of new pages, receiving a
segment's 2.1 GB takes 2.9 s of a machine, and sending it and copying the rows that change 2.6 s. The lost worker's predecessor does both. Detection adds 1.1 s.

| Not built | Why |
|---|---|
| Joiners that the barrier does not wait for | Sources would retain the parcels of several passes, and the CPU work stays |
| One new replica on a successor, so that no worker both sends and receives | At most 2.6 s, and such a standby is not ahead of its owner |
| Snapshots from standbys | After one crash the three snapshots already have three senders, whose loops were 30% busy |

## The longest callback

`bench/longest_callback.py` on 4 shared cores, and the same log lines from the leader and three workers of the 8 x 8 cluster. Milliseconds of CPU time in one run
each, **before** the changes below; they were not measured again.

| Ratings | Worker: clean, crash | Meta node: clean, crash |
|---|---|---|
| 400M on 5 local workers | 9.5, 16.2 | 14.0, 22.7 |
| 400M on 4 local workers, d = 24 | 9.1, 12.9 | 8.8, 18.0 |
| 2B on 8 x 8 | 25.8, 11.8 | 14.1, 9.4 |

Stack samples showed one cause that grows with the data: the start of a pass counted the hops of every column that needed no parcel, for up to 11.9 ms.
Ingest now stores those counts. Most others were copies into new pages, of chunks, statistics and the 2.8 MB definition of the core's pass.
That definition is now encoded in a task. Tasks also free sent and rejected snapshots, and the status overview lists 100 versions per model.

## The simulator's bound on repeated sub-epochs

Seeds of 240 that report a counter which gives 1 for every promotion:

| Upper bound | With that mutation | Without it |
|---|---|---|
| 1 if the replica ever lagged | 30 | 0 |
| The lag at the promotion, as in 0.3.0, whose counter had that definition | 112 | 24 |
| **Also the lag at the owner's last delivered report, once the replica has caught up** | 94 | 0 |
