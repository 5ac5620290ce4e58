# Unequal segments and spares

## Problem

With equal segments the slowest machine sets the pace. If half the machines are half as fast, an epoch
takes 1.5 times what their total speed allows. On 64 virtual machines of one type, speeds differed by 2x
and stayed so. P7 lets ratings move only at ingest, so speeds must be known before a job starts.

## Measuring a speed

Release 0.3.0 ran the kernel for 0.1 s when a worker started, and never checked that this predicts training. It does not.
We ran jobs of 50M generated plays per worker, with two epochs and equal segments, on two-core virtual machines of one
processor model. A host's cost is its busy time in training: from `/proc/stat` on 64 hosts, where it ranged from 0.76 to 1.52
of the median, and from the compute threads on 110. The table has each predictor's correlation with that cost.

| Predictor | 64 hosts | 110 hosts |
|---|---|---|
| 0.1 s of the kernel on cached rows, which differed by 2.3x between hosts | 0.12 | 0.23 |
| The same for 2 s (`bench/experiments/start_up_speed.cc`) | | 0.33 |
| The same on 71 MB of user rows per thread | | 0.51 |
| Copying 500 MB of memory, before and after the jobs | 0.53, 0.62 | |
| Hashing, page faults, a round trip between two processes | 0.13, 0.27, 0.17 | |
| Busy time in the job's own ingest | 0.69, 0.81 | 0.63 |
| **Training in the previous job** | 0.91 | 0.84 |

So 0.3.0 gave up to 1.5 times the stripes to hosts chosen at random. The fourth slowest of the 64 had one of the four best rates.
Now the workers of one processor model share their median rate, which only tells models apart, and earlier jobs correct it for each
worker. Threads, affinity and the cgroup quota are read, not measured.

A worker's correction is its blocks per busy second over the median's, stored in etcd when a job ends. A job weighs by its busy time, so
short ones change nothing, and corrections apply only once some worker is 1.25 times as slow as the median. Received rows fall more
slowly than stripes. We did not model that: the next job sees the remaining excess and corrects again.

Three consecutive jobs of 5.5B plays on the 110 hosts (`bench/submit_jobs.py`), one run each:

| Job | Stripes per worker | Highest cost over the median | Ingest | Training | Total |
|---|---|---|---|---|---|
| First, with equal segments | 21 to 22 | 1.40 | 21.3 s | 54.2 s | 77.5 s |
| Second | 17 to 28 | 1.24 | 19.3 s | 51.4 s | 71.8 s |
| Third, two neighbours killed in epoch 1 | 16 to 30 | 1.31 | 20.4 s | 58.9 s | 80.0 s |

The own gain is the 5% of training. On the 64 hosts a second job with equal segments also ingested 3 s sooner, and trained as long as
the first. We had guessed 20%; by then busy workers already left the sending of rows to their co-replicas. The gain of dropping the
noisy rates was not measured by itself.

Planned speeds follow the learned ones in steps of 15%, which keeps [cached partitions](partition-cache.md) where they are.

Not built: a start-up benchmark on uncached rows explains a quarter of the variance for 100 MB per thread. Swapping the slowest
workers of an ingest for spares has a weak predictor and spares of unknown speed.

## Planning

Worker i holds segments i to i + 2. If fast and slow workers alternate, every segment has a slow holder and
no plan gains anything, so the ring is sorted by speed. The planner bisects the peak load per speed, and
adds stripes to the segments in rounds. Rounds alone give 1.5 on two fast and two slow workers
(calculated), so a segment may also trade one stripe for one on each side.

| Fast and slow workers, d | Planned epoch over the ideal, at most (`segment_plan_test.cc`) |
|---|---|
| 2, 3, 4, 6, 8, 16 or 32 of each, 1,024 | 1.10 |
| 5 of each, 1,024 | 1.16 |
| 4 of each, 64 | 1.15 |
| 250 of each, 2,048 | 1.10 |

We rejected giving each next stripe to the segment that least raises the peak: most choices tie, and the
result depends on how ties are broken. A plan that gains under 5% is not used.

## Spares

A worker receives nearly every item row however few stripes it has, and slow processors and slow networks
mostly coincided. So a few very slow workers get no segment at all. Such a worker replaces a failed one
only if it is faster than a fourth replica on the neighbours, which needs 75% of the speed.

Spares for failures are often free: 2,048 stripes put 13 on the busiest of 500 workers, and of 475 too. Release 0.3.0 kept only
free ones, so 128 workers had none, and two replacements gave six workers a fourth replica. From 100 workers at least two are now
kept. Unless the very slow ones suffice, they are the fastest workers, because a slow spare cannot hold a fast worker's segments.

## Proportions that do not depend on the grid

Ingest shuffles users by a grid that it predicts from the rows, and repeats make the real one smaller. On 128 workers the two plans had different numbers of free spares, so the hash ranges drifted
by whole segments. Nearly all users were sent again, with text ids and through relays: up to 12 GB per worker, and two workers were killed at 32 GB ([the run](../measurements/where-the-time-goes.md)).
From 8 stripes per worker on, the plan is now made for a fixed reference size and scaled, and has only the required spares. Less than one stripe per segment then moves.
Predicting the pairs better would only make the drift rarer, and passing the first plan on would need it in the placement.

## Memory

After failures any worker may hold the largest segment, so every worker reserves room for replicas of that size. The counts of users and
items are unknown when the segments are planned. A job that does not fit starts again with equal segments on all workers, and it did so every night.

| Option | Verdict |
|---|---|
| Sample the input first | Not built: it delays every job, and overstates an event log's pairs |
| Remember the failure | Not built: nothing says when to try again |
| **Estimate from the model's previous version, plus 5%, and cap the speeds until the largest segment fits** | Chosen. It also keeps a part of the gain |

A model's first job, or one that has grown by more, can still start twice.
