# The figures of release 0.4.0

The results come first. They are for rank 128 and that release's defaults, which include the core start. [The baseline](baseline.md#against-the-releases) has those of one machine.

## Separate machines

    bench/submit_jobs.py --dsgd DSGD --directory CLUSTER_DIRECTORY --workers N \
        "synthetic:ratings=ROWS,seed=29 --objective OBJECTIVE --initialization core --validation synthetic:ratings=ROWS,seed=29,split=test"

AMD EPYC virtual machines (Zen 5 with 8 cores, Zen 4 for 128 x 2), five more for the meta nodes, and TLS. The workers generate their input, so no storage is read.
Traffic passes through tunnels on the machines' own cores, and a machine's speed varies by up to 2x, so compare only within a row: there both releases
alternated on the same machines. Times are seconds from submit to commit. [Final runs](#final-runs) has the builds, phases, rooflines and the cause of each miss.

| Job | Machines x cores | Seconds | Release 0.3.0 | Quality (0.3.0) | Target |
|---|---|---|---|---|---|
| 25B plays of 403M users and 60M items | 40 x 8 | **162**, or 14.8 core-hours | | NDCG@10 .0628 | 20 core-hours, met |
| 25B plays† | 498 x 2 | **131**, or 37 core-hours | | .0626 | |
| The same, two neighbours killed† | 500 x 2 | **144, 152** | | .0626, .0633 | 180, met |
| 6.4B plays | 128 x 2 | **59** | | .0671 | |
| The same, two neighbours killed | 128 x 2 | **68**; three replicas after 14 | | The same digest | |
| 2B ratings | 64 x 8 | **18.7, 13.9, 17.3** | 28.0, 29.2, 34.0 | RMSE .5613 (.5599) | 30, met |
| The same with 1,000 workers, up to 16 per machine | 64 x 8 | **30.4, 28.5** | | The same digest | Twice the row above, met |
| 2B ratings, cluster A | 8 x 8 | **57, 67, 40** | 138, 127, 71 | The same digest | 45, missed while a machine was slow |
| The same, a worker killed | 8 x 8 | **44, 42**; three replicas after 20 | | The same digest | 15% more, met: 10% and 6% over 40 |
| 2B ratings, cluster B | 8 x 8 | **43, 44** | | The same digest | 45, met |
| The same, a worker killed | 8 x 8 | **53**; three replicas after 17 | | The same digest | 15% more, missed: 21% |
| 500M ratings, cluster B | 8 x 8 | **11.2, 9.9, 11.1** | 16.3, 18.9, 16.4 | RMSE .5606 (.5596) | 2.5x one machine, missed: 1.4x |

† Measured before the last changes to placement, repair and kernels, with seed 23; the run of 152 s had seed 7 and another cluster.

Each worker must receive every item row that its ratings name, and that falls far more slowly than its share of the ratings: for 25B plays, 500 workers
exchange 1.8 TB, and 40 exchange 0.33 TB. So the cheapest cluster is the smallest that has the memory, here 32 GB per machine, and one worker per
machine is fastest. Of the 1,000 workers, 416 train and the others are spares.

Two further figures are from the builds marked †:

- 500M plays of 50M pairs with text ids, 13 GB of Parquet on one SeaweedFS server, take 39 and 39 s on 32 x 2 cores, of which 31 are ingest.
  `dsgd generate --kind plays --ratings 50000000 --repeats 10 --text-ids` writes them, and the job has `--half-life 30d --validation-fraction 0.01`.
- With 1,000 workers on 50 machines, the leader's machine uses 0.42 cores when idle and 0.83 during a job, and a small job commits in 0.25 s
  (`bench/leader_load.py`, one run).

## Against LIBMF

    bench/compare_libmf.py LIBMF_DIRECTORY --directory DIR --ratings 50000000 --threads 8 --max-epochs 8

LIBMF's AVX build; three alternating runs on each of two idle 8-core Zen 5 machines. For an RMSE of 0.5685, LIBMF needs 5 epochs and dsgd 3. The times
of dsgd include the initialization of its rows, and those of LIBMF do not.

| | LIBMF | dsgd | Speed-up: median (worst) | Target |
|---|---|---|---|---|
| Per epoch | 0.85-1.06 s | 0.21-0.28 s | **4.0x** (3.4x) | 5x, missed |
| To that RMSE | 4.3-5.3 s | 0.64-0.84 s | 6.7x (5.6x) | 4x, met |
| From text file to saved model | 51-61 s | 2.1-2.8 s | 23x (19x) | 5x, met |
| Per epoch, 8 local workers with three replicas | 0.85-1.06 s | 1.04-1.27 s | **0.86x** (0.75x) | Above 1x, missed |

`bench/compare_spark.py` compares a local cluster with Spark ALS. It was [last run](spark-comparison.md) for release 0.2.0.

## Ingest against DuckDB

    bench/ingest_events.py DIR 10-integer 10-text 10-text-shuffled

100M events of 10M pairs from Parquet; three alternating runs on such a machine. DuckDB only sums the plays of each pair.

| Log | dsgd | DuckDB | Peak memory: dsgd, DuckDB |
|---|---|---|---|
| Integer ids | **1.8-2.1 s** | 3.7-5.3 s | 0.5, 5.0 GB |
| Text ids | **2.5-3.1 s** | 9.5-14.9 s | 0.5, 13.4 GB |
| Text ids, in random order | **4.2-4.3 s** | 10.6-11.1 s | 0.8, 13.5 GB |

## Top-k for all users

    bench/compare_top_k.py MODEL --sides user --exclude-rated TRAIN

Top 10 of default models on an idle 8-core Zen 5; medians of three alternating runs, with dsgd's range. dsgd's time is the whole command, which also
reads the training rows, leaves them out and writes Parquet. For Faiss (`IndexFlatIP`) it is the search alone, scaled up from a sample of the users
in the first row. The [journal](../design/top-k.md) has the design.

| `--all-users` | Users x items | dsgd | Faiss | Target: 5x |
|---|---|---|---|---|
| 50M generated plays | 806K x 120K | 2.4 s (2.3-2.6) | 75 s | 31x, met |
| MovieLens 20M as plays | 138K x 26K | 0.94 s (0.83-0.94) | 2.9 s | 3.0x, missed |
| Yelp2018 | 32K x 38K | 0.44 s (0.36-0.45) | 0.99 s | 2.2x, missed |
| 30Music | 29K x 10K | 0.36 s (0.35-0.41) | 0.27 s | 0.75x, missed |

On the real data sets the command takes under a second, and starting, reading and writing are much of it.

Last measured with release 0.3.0: 2B generated plays (32M x 4.8M) take 31 s (29-67) on 32 cores. Against Spark 4.1.2's `recommendForAllUsers` (`--spark`; target 10x),
the four rows are 225x, 41x, 26x and 14x. `similar --all-items` on 4 busy cores is 18x Faiss on 959K generated items, 13x on 120K, 3.8x on Yelp2018,
2.6x on MovieLens 20M, and no faster on 10K items.

**Projection to 400M users and 60M items.** The time depends on how many items the norms rule out, which is 98% on 50M
generated plays but 13 to 89% on the real ones.

| Assumption | Core-hours |
|---|---|
| The time per user at 2B (27 µs), grown in proportion to the items | 37 |
| 11% of the items are scanned, as on MovieLens 20M, at 0.5 ns per pair | 370 |
| All items are scanned | 3,300 |
| Similar items, at the 0.46 ns per pair of 959K items | 460 |

The worst case is 3.3 hours on 1,000 cores, so the search is always exact and has no candidate limit. One client would
need about 60 GB of memory, and 200 GB in `TMPDIR` to leave out 25B rows; on 32 cores only the first case fits a night.

## Published top-k

    taskset -c 0-2 bench/published_top_k.py

On three one-thread workers of a busy AMD EPYC, publishing a rank-128 model of 100M generated plays takes 1.0 s, and 6.7 s (6.4-6.9)
with its top 10. Leaving out known items is about 18% of the CPU time. With 1.6M items and a memory limit of 512 MiB, a worker peaks at 439 MiB.

A job of 2B generated plays on 32 x 2 cores commits in 52 s. Publishing it with its top 10 to one SeaweedFS server takes 94 s more, of which
each worker ranks for 10 to 20 s (one run).

**Projection to 400M users and 60M items on 500 workers.** For the top 10 a worker needs about 2.2 GB, and fetches at most 17 GB
of items. The ranking takes the core-hours of the table above. [Design](../design/published-top-k.md).

## Cost model

    build/release/project_cost --ratings 25000000000 --workers 475 --threads 2 --epochs 2 --plays --core-start --link-mb 150

This prints the model behind `submit --dry-run`. Its constants were fitted to these same runs, with links assumed to carry 150 MB/s.

| Run | Predicted | Measured median | Error |
|---|---|---|---|
| 500M ratings, 8 x 8 | 13 s | 11 s | +19% |
| 2B ratings, 8 x 8 | 49 s | 44 s | +12% |
| 2B ratings, 64 x 8 | 12 s | 17 s | -34% |
| 6.4B plays, 128 x 2 | 63 s | 59 s | +7% |
| 25B plays, 40 x 8 | 151 s | 162 s | -7% |
| 25B plays, 498 x 2, earlier build | 98 s | 131 s | -25% |

It leaves out reading the input, faults, and machines or links that are slower than the others.

## Final runs

Build dcb0893, seed 29, on which nothing was tuned. All machines were AMD EPYC of family 26 (Zen 5), except 128 x 2 (family 25, model 17: Zen 4).
They were faster than those of the earlier runs below: 0.3.0 took 28 to 34 s on 64 x 8, and 56 s there. So only the ratios to 0.3.0 measure the code,
and how much of the gain at 6.4B and 25B is the code's is unknown. Each cell has ingest + training + commit in seconds, in the order of the runs.

| Job | Machines x cores | This build | Digest | GB sent | 0.3.0, alternating |
|---|---|---|---|---|---|
| 500M ratings, `dsgd train` | 1 x 8 | 7.4 + 6.2 + 1.6; 6.6 + 7.4 + 1.6; 6.2 + 6.7 + 1.6 | a6aaf77a | | 6.6 + 12.2 + 1.4; 7.1 + 13.1 + 1.5; 6.7 + 13.2 + 1.8 |
| 500M ratings | 8 x 8, B | 4.1 + 6.7 + 0.4; 3.7 + 5.8 + 0.3; 3.8 + 6.7 + 0.4 | a6aaf77a | 2.2 | 4.7 + 10.8 + 0.8; 7.0 + 11.0 + 0.9; 4.5 + 11.0 + 0.8 |
| 2B ratings | 8 x 8, A | 24.5 + 30.2 + 2.2; 27.5 + 37.6 + 2.0; 13.6 + 24.6 + 1.8 | 8fcdad03 | 8.6; 14.6; 8.6 | 48.2 + 82.6 + 7.2; 48.6 + 74.1 + 4.6; 22.1 + 45.3 + 3.1 |
| A worker killed after 8 s of training | 8 x 8, A | 12.6 + 29.2 + 2.2; 12.0 + 28.1 + 2.2 | 8fcdad03 | 16.4; 15.5 | |
| 2B ratings | 8 x 8, B | 15.9 + 25.5 + 1.9; 14.9 + 25.4 + 3.5 | 8fcdad03 | 8.6 | |
| A worker killed after 6 s of training | 8 x 8, B | 14.3 + 36.0 + 2.3 | 8fcdad03 | 14.0 | |
| 2B ratings | 64 x 8 | 5.0 + 13.4 + 0.4; 3.7 + 9.9 + 0.3; 4.1 + 12.7 + 0.4 | 8fcdad03 | 65 | 5.0 + 22.5 + 0.5; 4.8 + 23.8 + 0.6; 6.6 + 26.9 + 0.5 |
| 1,000 workers | 64 x 8 | 9.2 + 20.9 + 0.4; 8.2 + 19.9 + 0.4 | 8fcdad03 | 237 | |
| The same with consecutive owners on one host (bbd8814) | 64 x 8 | 8.3 + 18.8 + 0.3; 6.2 + 18.0 + 0.3 | 8fcdad03 | 236 | |
| 6.4B plays | 128 x 2 | 14.1 + 44.2 + 0.4 | ab1a4241 | 222 | |
| Two neighbours killed 8 s into the first epoch | 128 x 2 | 14.4 + 53.4 + 0.6 | ab1a4241 | 252 | |
| 25B plays | 40 x 8 | 50.7 + 99.1 + 12.1 | d9e058ef | 334 | |

The rooflines are calculated as [below](#rooflines), with links of 300 MB/s. Ingest moves about 9 bytes per rating.

| Target | Result | Roofline | What limits it |
|---|---|---|---|
| 500M on 8 x 8 at 2.5x one machine, or 6.2 s | 11.1 s, missed | 5.8 s: an eighth of one machine's ingest, three eighths of its training and commit, and 1.9 s of ingest traffic | Three replicas put the target at the roofline. The median worker waits for nearly half of training |
| 2B on 8 x 8 in 45 s | 40 to 44 s; 57 and 67 s, missed | 10 s of epochs and 7.5 s of ingest traffic | The slowest machine. In the run of 67 s the leader replaced a worker whose processors cost 36%; 0.3.0 also took 1.9 times as long in those minutes |
| A crash adds 15% | 10%, 6%; 21%, missed | A third of the remaining training, or about 14% | Without a spare, three workers train a fourth replica |
| 2B on 64 x 8 in 30 s | 17.3 s | 1.7 s per epoch on the link; measured 3.5 to 4.9 | Each worker receives 0.5 GB per epoch, as with 8 machines. The median machine was 36% busy, and one lost 29% to steal time |
| 1,000 workers in twice that | 1.7x; 1.5x with bbd8814 | 1x, since a host needs each row once | Workers exchange 3.7 times the bytes, counting those within a host |
| 25B in 20 core-hours | 14.8 | 15 s per epoch; measured 44 and 39 | The median machine was 62% busy in the epochs and 17% during the 24 s of segment copies. At least 13 GB stayed free on each |
| 5x LIBMF per epoch; above 1x with three replicas | 4.0x and 0.86x, missed | A third of 4.0x for three replicas | Not profiled again; see [the epoch of a cluster](cluster-epoch.md). Initialization is spread over only three epochs |
| Top-k at 5x Faiss | 0.75x to 3.0x on real data, missed | 0.11 to 0.45 s, if its CPU time were spread over 8 cores | The command keeps only 2 to 4 cores busy |

The RMSE is 0.18% above 0.3.0's at 500M and 0.25% at 2B, with [two epochs](../design/epochs-after-core.md) instead of five.

The NDCG@10 reported after the first epoch exceeds the final one by 15% at 25B (.0722, .0628) and at 6.4B (.0775, .0671). The first is of
only 512 and 1,260 users and the last of 32,768, so sampling is the likely cause, but the epochs were not compared on the same users. With 2,048 users at
400M plays, seeds 29 to 31 gave +1%, -2% and +4%; with that cap lifted, 1.2B plays gave +1%.

Seconds to 0.99 of the tuned ALS's NDCG:

| Split | Iterations, epochs | `implicit` | dsgd's training | dsgd's whole job |
|---|---|---|---|---|
| 30Music | 3, 4 | 0.61, 0.91, 0.81 | 0.088, 0.133, 0.087 | 0.31, 0.36, 0.37 |
| MovieLens 20M | 8, 5 | 17.4, 15.1, 11.8 | 0.390, 0.265, 0.338 | 0.82, 0.53, 0.69 |
| goodbooks | 5, 4 | 2.47, 2.18, 2.77 | 0.096, 0.122, 0.196 | 0.28, 0.33, 0.51 |
| Yelp2018 | 6, 6 | 2.28, 1.27, 1.55 | 0.075, 0.075, 0.078 | 0.20, 0.21, 0.23 |
| Gowalla | 4, 6 | 1.47, 1.38, 1.21 | 0.082, 0.083, 0.093 | 0.23, 0.25, 0.27 |
| Amazon books | 5, 4 | 2.41, 3.41, 4.15 | 0.098, 0.166, 0.255 | 0.33, 0.47, 0.69 |
| 30Music by time | 7, 5 | 1.55, 1.35, 1.68 | 0.101, 0.061, 0.065 | 0.34, 0.25, 0.28 |

The [power loss test](#power-loss) passed again, with the partition at the start of training and the power loss 4 s later (digest 1ef635c6).

## Earlier runs

These and the following sections precede the last changes to placement, repair and kernels. Seconds from submit to commit:

| Job | Machines x cores | Then | 0.3.0 |
|---|---|---|---|
| 25B plays | 40 x 8 | 223 | |
| 6.4B plays | 128 x 2 | 79, 78, 74 | 321, 340 |
| 2B ratings | 64 x 8 | 34, 38, 47 | 56, 57 |
| 2B ratings | 8 x 8 | 70, 72, 66; 102 with a crash | 109, 91, 91 |
| 500M ratings | 8 x 8 | 19.5, 18.4, 18.6 | 23.7, 23.2, 22.8 |

The goal was 25B plays on 500 x 2 cores in 180 s; release 0.3.0 took 716 s on
another cluster, and was not run again at that size.

| Phase | 0.3.0 | Budget | Now, without a fault | Decisions |
|---|---|---|---|---|
| Ingest | 56 s | 40 s | 28 s | [Ingest](../design/ingest-cluster.md) |
| Initialization | | 25 s | 8 s | [Core start](../design/core-start.md) |
| Epochs | 8 x 76 s | 2 x 45 s | 53 + 37 s, and 4 s of validation | [Packets](../design/ring-packets.md), [solver](../design/solver-kernel.md), [stragglers](../design/stragglers.md) |
| Commit | 51 s | 5 s | 0.5 s | [Leader](leader-load.md) |
| Two crashes | included | 20 s | 13 s | |

The run without a fault followed the one with crashes on the same cluster, so its segments had the sizes of the learned speeds. The 13 s include that gain.
The phases come from `dsgd submit --progress plain` and the leader's log.

| Runs | Build |
|---|---|
| 25B on 500 x 2 and 498 x 2, seed 23 | b06a6ab |
| 25B on 500 x 2, seed 7 | 758355d |
| 2B ratings with a crash; power loss | Shortly before b344daf |
| All others | 74bbaca |

## Rooflines

Calculated for one epoch. The processor limit is three replicas' updates at 45 ns, plus 8 ns for each received byte. The link limit uses the
75 MB/s of the slowest host in [an earlier cluster](cluster-scaling.md); the 40 x 8 cluster was not measured.

| Job | Machines x cores | Received per worker | Processor limit | Link limit | Measured, with initialization spread over the epochs |
|---|---|---|---|---|---|
| 500M ratings | 8 x 8 | 0.15 GB | 1.2 s | 2.0 s | 3.9 s |
| 2B ratings | 8 x 8 | 0.58 GB | 4.8 s | 7.7 s | 14 s |
| 2B ratings | 64 x 8 | 0.55 GB | 1.1 s | 7.3 s | 10 s |
| 6.4B plays | 128 x 2 | 0.88 GB | 7.0 s | 12 s | 28 s |
| 25B plays | 500 x 2 | 1.9 GB | 11 s | 25 s | 51 s |
| 25B plays | 40 x 8 | 4.1 GB | 15 s | 55 s | 69 s |

On 500 x 2 the median machine was 64% busy in the item epoch and 71% in the user epoch, and the busiest 95% or more.

## What failed

- **25B on 40 x 8 was first refused** after 51 s of ingest, with an estimate of 32,646 MiB. On 48 x 8 it then took 236 s, or 26 core-hours, and one worker
  peaked at 15.5 GB. The estimate now counts packed parcels and small values. 36 machines leave no room for the replica that a crash adds.
- **16 workers on each of 64 machines** took over three times as long as one each. Workers of one machine share its link, but the straggler rule
  treats them separately: it replaced 73 of them in four rounds. The rule should group links by host.
- **A crash without a spare** adds a fourth replica to three workers. With 2B ratings on 8 x 8, training took 66 s instead of 42.
- The third runs of 0.3.0 on 128 x 2 and on 64 x 8 were stopped before their end, to release the machines.

## One machine, further inputs

`dsgd train` on 8 CPUs of another machine, with `synthetic:` seed 41 and its test split; b344daf and 0.3.0 alternated. Wall seconds.

| Input | 0.3.0 | Now |
|---|---|---|
| 400M plays, `shape=spectrum` | 43.5, 40.6, 41.2 | 26.2, 24.9, 24.3 |
| 100M plays | 10.2, 9.8, 10.0 | 10.4, 9.8, 9.3 |
| 50M ratings | 3.7, 3.7, 3.7 | 3.8, 3.5, 3.4 |
| 1M plays | 0.90, 0.93, 0.98 | **1.29, 1.33, 1.18** |
| 20M ratings from Parquet | 1.86, 1.80, 1.41 | 2.21, 1.87, 1.91 |
| The same through Python | 2.36, 2.22, 1.65 | 2.43, 2.22, 2.39 |

The smallest job got slower, probably because its last validation now ranks up to 32,768 users instead of 2,048. For the same reason, the two
releases' NDCG figures are not comparable: on 100M plays ours was 2% lower with this seed and 5% higher with seed 23.

## Power loss

On 13 machines, during a job of 300M plays, two meta nodes and two workers were cut off, and then all machines lost power. After the restart the job committed
the digest of a clean run in its second attempt, and an earlier version exported to the same bytes.
