# The figures of release 0.4.0

[Performance](../docs/performance.md) has the results. The goal was 25B plays on 500 x 2 cores in 180 s; release 0.3.0 took 716 s on
another cluster, and was not run again at that size.

| Phase | 0.3.0 | Budget | Now, without a fault | Decisions |
|---|---|---|---|---|
| Ingest | 56 s | 40 s | 28 s | [Ingest](ingest-cluster.md) |
| Initialization | | 25 s | 8 s | [Core start](core-start.md) |
| Epochs | 8 x 76 s | 2 x 45 s | 53 + 37 s, and 4 s of validation | [Packets](ring-packets.md), [solver](solver-kernel.md), [stragglers](stragglers.md) |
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
