# Figures of release 0.2.0

These were measured on commit `156fe44` or shortly before, at rank 128 with generated data. Current figures are in
[performance](../../docs/performance.md).

## One machine

    bench/cluster_job.py --objective OBJECTIVE --ratings N
    dsgd train synthetic:ratings=100000000 --output DIR

An idle 32-core AMD EPYC (family 25, AVX2). The cluster has 8 workers, reads Parquet and validates. Seconds,
as the median of three runs that alternated with the [baseline](baseline.md); totals varied by
at most 9%. A cluster's first job takes about 10% longer than these.

| Job | Ingest | Epoch | Commit | Total | Quality | Baseline's total, epoch and quality |
|---|---|---|---|---|---|---|
| Cluster, 100M ratings, 5 epochs | 0.97 | 1.56 | 0.10 | **8.9** | RMSE 0.558 | 13.9, 1.59, 0.591 |
| Cluster, 20M plays, 7 epochs | 0.31 | 0.42 | 0.02 | **3.3** | NDCG@10 0.098 | 8.1, 0.65, 0.081 |
| `dsgd train`, 100M ratings, 5 epochs | 0.64 | 0.38 | 0.34 | **3.0** | RMSE 0.558 | 3.6, 0.30, 0.591 |

On ratings the gain is that 5 epochs give a better model than the baseline's 8. This machine is bound by memory: an
epoch, which here includes its share of initialization and validation, is no faster on the cluster and 27% slower in
`dsgd train`. Exporting the 100M model takes 0.9 s.

With three replicas a worker's private memory peaks at 1.28 to 1.32 times (8 bytes per rating, plus rows) per replica,
checkpoints included; the target is 1.3. With `--replicas 1` it is 1.5 times in training, 2.0 in ingest and 2.3
during a checkpoint. A new worker has 23 MB resident, against a target of 30. After a job that read files it has
55 MB, of which 42 are shared libraries (`bench/worker_memory.py`, [journal](memory.md)).
With a hit track of 8 times a column's share, an epoch of 20M ratings took 0.44 (a cluster's first job), 0.31 and
0.32 s, against 0.32, 0.33 and 0.31 s without it.

### Against LIBMF

    taskset -c 0-15 bench/compare_libmf.py LIBMF_DIRECTORY --directory DIR --max-epochs 10

100M ratings on the same 16 CPUs, LIBMF's AVX build, three alternating runs on an otherwise idle virtual machine
(AMD EPYC family 26, AVX-512). LIBMF needs 5 epochs for an RMSE of 0.568, and dsgd 4, which give 0.561. The times
of dsgd include the initialization of its rows, and those of LIBMF do not.

| | LIBMF | dsgd | Speed-up: median (worst) | Target |
|---|---|---|---|---|
| Per epoch | 1.04, 1.07, 1.14 s | 0.256, 0.241, 0.240 s | **4.4x** (4.1x) | 5x, missed |
| To that RMSE | 5.2, 5.3, 5.7 s | 1.02, 0.96, 0.96 s | 5.5x (5.1x) | 4x |
| From text file to saved model | 118, 110, 121 s | 3.6, 3.2, 3.5 s | 34x (33x) | 5x |
| Per epoch, 8 workers with three replicas | 1.04, 1.07, 1.14 s | 1.28, 1.21, 1.04 s | **0.88x** (0.81x) | Above 1x, missed |

Three quarters of an epoch are the kernel, at about 32 ns per update. On the family 25 machine, it is bound
by memory from 16 threads on ([journal](../design/kernel.md#fixed-point)). A cluster does each update three times, and
the lag rule makes a thread change stripes after each block ([journal](cluster-epoch.md)).

### Against Spark ALS

`bench/compare_spark.py`: 20M ratings from Parquet to saved factors, a local cluster of 8 workers against
tuned Spark 4.1.2 on the same idle 32 cores. Medians of three alternating runs, but two for Spark on ratings; the
[journal](spark-comparison.md) has the commands.

| | Spark | dsgd | Speed-up | Target |
|---|---|---|---|---|
| Ratings | 169 s, RMSE 0.595 | 1.3 s, RMSE 0.588 | 128x | 30x |
| Plays | 117 s, NDCG@10 0.088 | 1.9 s, NDCG@10 0.102 | 61x | 10x |

Spark kept about half of the cores busy. With perfect scaling the ratios would be about 30x and 14x (a
projection).

## Separate machines

64 virtual machines with 8 cores each, and five meta nodes. The input is
`synthetic:ratings=2000000000,seed=7`: 32M users, 4.8M items, d = 416. Before and after the runs,
`bench/link_rate.py` gave 15 and 29 MB/s for the slowest link, and 69 and 63 for the median one. Links vary from
minute to minute. The runs of the two objectives alternated; all but the first validated.

| Job | Ingest | Epoch | Commit | Submit to commit | Quality |
|---|---|---|---|---|---|
| Ratings, 5 epochs | 23.6, 19.5, 12.6 s | 20.3, 14.2, 19.5 s | 0.1 to 0.6 s | **126, 91, 110 s** | RMSE 0.560 (noise floor 0.5) |
| Plays, 6 epochs | 19.1, 13.0, 14.1 s | 12.0, 8.2, 10.8 s | 0.1 to 0.5 s | **91, 62, 79 s** | NDCG@10 0.070 (popularity 0.041) |

The target is 5 minutes. Each objective gave one digest in all its runs, and no worker exceeded 1.8 GB.

| Phase | Limit per host | At 29 MB/s | At 65 MB/s | Measured |
|---|---|---|---|---|
| Ingest and replication | 0.8 GB, over several links | 28 s | 12 s | 13 to 24 s |
| Epoch of ratings | 557 MB of [compact rows](../design/model-design.md#compact-item-rows) | 19 s | 8.6 s | 14 to 20 s |
| Epoch of plays | 263 MB | 9.1 s | 4.0 s | 8 to 12 s |
| Commit | 0.47 GB to disk: 1.3 s at 350 MB/s | | | 0.1 to 0.6 s |
| Export of one 64th (`--shard`) to one client | 0.16 GB | 5.5 s | 2.5 s | 2.4 to 2.9 s, with release 0.1.0 |

On 8 machines with 200M ratings, an epoch sent 63 MB per host and took 1.56, 1.72 and 1.58 s. That is 1.0 to 1.1
times what the slowest link allows (41 and 38 MB/s). With `--item-precision full`, in alternating runs, it sent
131 MB and took 4.4, 4.0 and 2.9 s.

### 1,000 nodes

The same 2B ratings and machines, with `--grid-size 1000 --epochs 3`, one run each:

| Cluster | Faults | Ingest | Epoch | Total |
|---|---|---|---|---|
| 64 workers | None | 19 s | 17 s | 71 s |
| 1,024 workers, 16 per machine, 1,000 with a segment | Two neighbours killed within 0.3 s, and later one paused for 10 s | 26 s | 86 s | 285 s |

Both gave the same digest. With 1,024 workers no sub-epoch was repeated, and the coordinator used 0.5 cores,
49 threads, 4,124 descriptors and 255 MB.

`bench/many_workers.py --epochs 1` runs 1,000 workers on one 32-core machine (20M ratings, d = 1,000). In
one run the job took 121 s in one attempt and gave the digest of `dsgd train`. A worker peaked at 5 threads,
165 descriptors and 32 MB, and the coordinator at 0.80 cores.
