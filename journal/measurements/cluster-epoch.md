# The epoch of a cluster

## Problem

With 8 workers and three replicas on 32 cores, the baseline's epoch took 5.3 times that of `dsgd train`
(`baseline.md`). The replicas explain a factor of 3.

Unless a figure says otherwise: 100M generated ratings from Parquet, rank 128, d = 128, with
validation, 8 workers of 4 threads, a new cluster for each job, and three alternating runs on an
otherwise idle 32-core virtual machine (AMD EPYC family 25, AVX2). An epoch is the training time
divided by the epochs. In these short jobs it includes a large share of row initialization and of the
final validation pass. Variants of one table committed the same digest. Profiles come from a
**shared** machine (family 26, AVX-512), where only CPU time is meaningful.

## The roofline is memory bandwidth

`dsgd train` keeps a thread on one stripe for many blocks, so its 3.4 MB of user rows stay in the L3
cache. Under the lag rule a replica has to wait for two other nodes after each block of a stripe. So a
thread changes between 12 stripes, and every block loads its user rows from memory.

An earlier form of `bench/experiments/row_bandwidth.cc` measured that traffic without any arithmetic,
in ns per row and thread (ranges of six runs):

| Threads | One stripe | Two stripes | 12 stripes, 4 blocks per visit | 12 stripes, 1 block per visit |
|---|---|---|---|---|
| 1 | 10-12 | 10-11 | 17-22 | 22-32 |
| 16 | 15-18 | 19-25 | 45-54 | 79-91 |
| 32 | 22-24 | 37-62 | 84-86 | 139-146 |

The total rate barely grows from 16 to 32 threads. Changing only the last case with 32 threads:
`prefetchw` 140-148, `prefetchnta` 143-163, rows in address order 130-141, aligned 256-byte rows
125-129, and 4 KB pages 143-148. None of them is worth a format change.

The experiment loads 0.79 distinct rows per access. A real block loads 0.57 user rows per rating, so
user rows alone take 143 x 0.57 / 0.79 x 300M / 32 = **0.97 s per epoch** on this machine. Three times
the arithmetic of `dsgd train` is also about 1.0 s, and the two overlap only in part. A large job is in
the same regime with any order, because a stripe of 2B ratings (15 MB) exceeds a thread's cache.

## Where the CPU time went

One job of 6 epochs on the shared machine, 202 core-seconds with ingest and commit: kernel 58%, basis
change 8%, event loops 11%, zeroing new pages 5%, copies 1.7%, digests 1.5%, validation 0.9%, the
engine's scheduling 0.3%. Moving the rows explained about a seventh of the event loops' time; most of the
rest was one progress packet per block and peer. For plays, the validation ranking took about 30%.

## Changes

Seconds per epoch, ratings, 4 epochs. The host took CPU time during the first run.

| Version | Runs | Median | Own gain |
|---|---|---|---|
| Start | 2.62, 2.34, 2.25 | 2.34 | |
| XXH3 compiled for AVX2 | 2.48, 2.22, 2.18 | 2.22 | 3-5% |
| That, with progress reported 4 times per sub-epoch (A) | 2.41, 2.15, 2.08 | 2.15 | 3-4% |
| A, with column order (**chosen**) | 2.29, 2.06, 1.93 | 2.06 | 5-7% |
| A, with a 100 us scheduler slice for the event loop | 2.53, 2.15, 2.11 | 2.15 | none |
| A, with the tail of each buffer on a huge page | 2.36, 2.17, 2.07 | 2.17 | none |
| All of these, with 2 reports per sub-epoch | 2.18, 2.10, 1.89 | 2.10 | none over the chosen |

Gains are the ranges over the three rounds. Each is smaller than the drift between rounds, and the first
exceeds what the profile predicts (1%), so it is partly the order of the runs.

- **Batched progress.** The lag rule is unchanged: a replica counts only what its peers have reported.
  An engine with no ready block reports at once, so batching cannot deadlock.
- **Column order.** A thread carries a column through the segment's stripes, so item rows stay in its
  cache. The flow-control window grew to the stripe count, which that order needs.
- **Ranking.** Items are scored in descending order of norm, and a user is finished when the product
  of the norms falls below its 20th score. The columns of a segment share those thresholds. The metric
  is exact and did not change. Plays, 3 epochs, together with A: 3.41, 3.11, 3.02 s before and 2.57,
  2.50, 2.32 s after. In the profile, ranking fell from about 0.8 to 0.15 times the kernel's time.
  Leaving ranking or Gramians to the owner alone was rejected, since no digest would check them.

**What failed: tiles under the lag rule.** All replicas preferred to run 4, 8 or 16 blocks of one stripe
before the next stripe, reporting each block at once. In `StripeQueue::ComputeRank`, with n stripes,
that is `(step + n - 1 - index) / tile * n + index`. With 3 epochs:

| Order | Runs |
|---|---|
| Column | 1.79, 1.82, 1.73 |
| Column, with tasks four times as long | 1.77, 1.79, 1.77 |
| Tiles of 4 | 1.86, 1.91, 1.88 |
| Tiles of 8 | 1.76, 1.72, 1.88 |
| Tiles of 8, long tasks, a thread prefers its last stripes | 1.80, 1.76, 1.82 |
| The same with tiles of 16 and a short slice for the event loop | 1.83, 1.69, 1.79 |

CPU time did not fall either. The likely cause, which was not verified, is that a thread whose stripe
waits for a peer takes another one, so that many stripes stay active and move between L3 caches.

## Result

These runs include a faster kernel and sampled Gramians on both sides. "Before" already has the pruned
ranking. **The host withheld 10 to 30% of the CPU time**, most in the first round and more from "after",
so the ranges overlap. User CPU time fell from 189-194 to 178-185 s for the first job.

| Job | | Epoch | Submit to commit |
|---|---|---|---|
| 100M ratings, 4 epochs | Before | 2.23, 2.21, 2.01 | 11.4, 10.6, 10.1 |
| | After | 2.27, 2.07, 1.88 | 11.2, 10.3, 9.6 |
| | After, `--replicas 1` | 0.69, 0.63, 0.62 | 4.6, 4.3, 4.2 |
| 20M ratings, 8 epochs (the default) | Before | 0.47, 0.43, 0.40 | 4.4, 4.0, 3.8 |
| | After | 0.58, 0.43, 0.36 | 5.4, 4.0, 3.5 |
| 20M plays, 16 epochs (the default) | After | 0.71, 0.58, 0.56 | 12.1, 9.9, 9.6 |

Three replicas cost 3.0 to 3.3 times one. The rest of the gap to `dsgd train` is there with one replica
too. A ring without the lag rule could run in tiles; that was not measured.

**The barrier.** A job of 1M ratings with d = 8 took 79, 44 and 60 ms per epoch. That bounds the cost of
the barrier, the etcd commit and the coordinator's eigendecomposition together, since it includes
training: at most 4% of an epoch at 100M ratings, and up to about 15% at 20M. The wait for the slowest
segment is not included. The generations before the first pass count as ingest, where three replicas
add 0.3-0.4 s at 100M ratings for copying them.

**A hit track** with 8 times a column's share (20M ratings, 6 per user, d = 64, `--hit-share 0.125`):
0.83, 0.88 and 0.80 s per epoch, against 1.02, 0.83 and 0.87 s without it. Letting the chunks of its
mini-batches overtake queued blocks in the thread pool gained nothing (0.91, 0.91, 0.79 s) and was dropped.

## Against LIBMF

The aim, a faster epoch with three replicas than LIBMF's with none, is **not met**. With fp16 rows the cluster used
about 270 core-ns per rating against 171-207. With fixed-point rows and d = 64, on the same 16 CPUs, it took 1.28, 1.21
and 1.04 s against 1.04, 1.07 and 1.14 s. In a profile of that job, the kernel took 122 ns per rating for its three
updates, idle CPUs 29, the change of basis 9, copies 6, etcd 5, digests 3 and all else 23. Four threads per worker instead
of two gained about 4%, within the noise.

## Bytes

MB per epoch, 20M ratings, 8 workers, headers and progress included. "Required" counts the stops of the
same data under a random assignment of users and items to segments.

| Data | Sparse, 1 replica (required) | Sparse, 3 replicas (required) | `--rotation whole-column` |
|---|---|---|---|
| 417 ratings per item | 104.4 (104.4) | 104.9 (104.4) | 104.9 |
| 12 ratings per item | 1,706 (1,706) | 2,972 (3,001) | 3,627 |

With 8 segments, sparse rotation gains nothing unless items have few ratings, and standbys give back
much of that gain. It is meant for hundreds of segments. The epoch times of these runs, on the shared
machine, were too noisy to compare.
