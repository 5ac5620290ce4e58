# Recomputing standbys against shipping changed rows

## Problem

Two simultaneous crashes may repeat at most one finished sub-epoch. A crash destroys a segment's user
rows, which never travel in DSGD, so two other nodes need them as of the previous sub-epoch. They can
receive the rows that changed, or compute them from the same ratings and the same item rows.

Only recomputation was built. The figures for shipping are **calculated from measured rates**.

## Measured inputs

| | | Source |
|---|---|---|
| Changed user rows per rating, 100M ratings, d = 128 | 0.57 | Users' rating counts in the generated data |
| The same if d were 32, and 8 | 0.31, 0.12 | The same |
| Sending and receiving one 272-byte row, loopback without TLS | 0.15-0.19 core-us | `transport.md` |
| The same with TLS | 0.29-0.39 core-us | `transport.md` |
| Reading and writing one row that is not in a cache, 16 threads | 0.054 core-us | `block-scheduling.md` |
| One update in a cluster worker, kernel only | 0.065 core-us | `cluster-epoch.md` |

All were measured on one shared virtual machine (AMD EPYC, family 26).

## Cost of the two extra copies

Shipping sends each changed row twice, with a 4-byte index, and each receiver stores it at a random
address. Collecting the rows is left out, which favours shipping.

| 100M ratings, 8 workers, d = 128, per epoch | Core-seconds | Bytes |
|---|---|---|
| Recompute (chosen) | 13 for updates, about 2 for the basis change | 0.5% more than one replica's 0.52 GB |
| Ship, loopback | 23-28 | 31 GB more |
| Ship, TLS | 39-51 | 31 GB more |

Shipping would also have to send every row once per epoch, because the basis change rewrites them all.
On 10 Gbit/s links, 31 GB over 8 workers take 3.1 s, more than the whole epoch takes now.

Shipping needs less CPU below about 0.35 changed rows per rating on loopback, or 0.19 with TLS: at
d of about 32 and 16. Such a grid leaves too few stripes for a cluster, and still sends 17 or 11 GB.
A larger job is worse. With d = 2,048 nearly every rating changes a row of its own, so 25B ratings on
500 hosts would ship 27 GB per host and epoch, against a calculated 6.3 GB for the whole rotation with
three replicas.

## Options that were rejected without measurement

| Option | Why |
|---|---|
| Copy whole user blocks each sub-epoch | Hundreds of GB per host and epoch at 25B ratings |
| Epoch checkpoints, with item rows logged by their senders | The lost segment replays up to an epoch |
| Epoch checkpoints and a global rollback | Repeats up to an epoch everywhere. It is what `--replicas 1` does |
| Recomputing standbys on arbitrary nodes | Three times the bytes. On the upstream neighbours they measured 1.005 to 1.74 times (`cluster-epoch.md`) |

## What recomputation costs

Three times the updates, the memory and the memory traffic. On one machine the memory traffic is the
limit (`cluster-epoch.md`). In return, the replicas' digests detect a faulty CPU or memory module,
which copies of one node's rows could not.

## How long to wait for an unreachable segment

0.2.0 restarted after 10 s. A pause of three neighbours for 30 s then sent a job from `committing` to epoch 0: the
three copies of that segment's checkpoint shards are on the same three workers. These rules come from reasoning and
the scripts in `tests/simulation/outage_test.cc`; there are no measurements of real outages behind them.

| Rule | Why |
|---|---|
| Wait as long as the restart would need: the attempt's time so far, less a checkpoint that is still readable, times the loss of workers | If the length of an outage is unknown, this costs at most twice the better choice |
| At least 90 s if an epoch would be lost | For a job of seconds the first rule alone restarts sooner than 0.2.0's 10 s. A restart also fails if the input has changed |
| 10 s if every holder's host refuses connections | Without it, a killed worker with `--replicas 1` would cost 90 s. It is not 0, since a firewall can refuse too |
| Without any reachable worker, no restart | None could start. The job fails after 5 minutes, as before |

## A crash during ingest

Any crash before the first pass started a new attempt, so a job whose ingest took longer than the time between two
crashes failed after 100 attempts. The alternatives below were weighed by reasoning and not built.

| Option | Why not |
|---|---|
| Restart, but keep what was read | The later rounds and the first replication must still fit between two crashes |
| Restart on fewer workers, which fewer crashes hit | Ingest gets longer by the same factor |
| Every worker reads its splits again for the replacement | No memory, but a crash costs the whole reading, which is most of an ingest of event logs |
| Log the bundles to disk | No limit on their size, but every clean job writes its input once more |

Slots keep their sent bundles in memory instead, up to an eighth of the limit. A replacement needs only its own time
between two of its own crashes, not a time without any crash. Three further changes were needed for that: a stream
that is complete stays valid when its source dies, a segment is copied as soon as it is built, and the first pass starts
once each segment has had all its replicas, not when all have them at the same moment.

On separate machines a replacement saves the reading, which all workers share, but repeats the later rounds at the pace
of one worker. Its gain in wall time and the cost of the retained bundles have not been measured there.
