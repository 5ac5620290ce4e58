# The figures of release 0.4.0

[Performance](../../docs/performance.md) has the results.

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
