# Failure detection: dead, late, slow or cut off

## Problem

A crashed or paused worker may stall a job for 2 s, so the timeout must be near 1 s. An overloaded host
delays heartbeats by more than that, and must not cause an eviction storm. The first runs on real processes
showed four weaknesses. All figures are from a shared 32-core machine with a load average of 30 to 210, so
clean times vary by up to a factor of two. [The design](fault-tolerance-design.md#what-a-failure-costs) has the current ones.

Stalls and repeats are measured from the workers' traces (`trace_file`). It is off by default because it
writes a line per replica and sub-epoch and is never truncated; its cost was not measured.

## 1. Dead workers looked like overload

The timeout was four times the third-longest current silence. With three or more dead workers that grows
as fast as their silence, up to the cap.

| Evidence of overload | Most workers killed at once | All workers late |
|---|---|---|
| Current silences | Detected after 6.2 s | Tolerated up to 6.2 s |
| **Ended silences; current ones up to 1.5 s** | 1.5 s | The first delay above 1.5 s evicts, and later ones up to 6.2 s do not |

We chose the second: a wrong eviction costs time only, since a segment's last replica is kept. Our first
version let the evidence decay while a node was late again, so the timeout shrank just when it was needed;
a simulated 3 s pause after a 1.1 s pause evicted workers. It now ages only while the node is on time.

The slow detection also made the next job start on dead workers, and then wait 10 s for them as after a
power cut. That wait now needs more than two lost workers.

## 2. A stopped worker is not saturated

A straggler had to be slow (CPU time over task time) and busy for half of the time. A worker that is stopped
for 80 ms of every 100 ms is often stopped while it waits for input, so in a job that is bound by latency it
never looked busy.

`straggler --ratings 1000000 --epochs 150 --threads 2 --throttle-after-epochs 1`, four trials each:

| Rule | Replaced in | Time over clean time, median (worst) |
|---|---|---|
| Busy for 50% of each window | 1 of 4 | 2.87 (5.44) |
| **Busy for 50%, or twice as busy as the median; windows smoothed** | 4 of 4 | 1.18 (1.54) |

Both rows count the CPU time of the compute threads only. The process's CPU time includes the network
thread, which overstates a straggler's speed; we did not measure that change by itself. With 20M ratings,
where workers are saturated, the first rule sufficed: 3 of 3, and 1.19 (1.33).

## 3. Hedged etcd requests sustained an overload

With the whole cluster and 64 busy processes on 2 CPUs, each process got about 1.5% of a core. etcd's
latency passed the hedge delay of 150 ms, so every request went to several members, and each cancelled copy
closes a TLS connection. Terms then ended after one or two writes.

| Hedge delay | `overload --busy-processes 64` |
|---|---|
| 150 ms | In 4 of 4 runs a job was left unfinished after 1 to 3 minutes; the two logs that we read had a new leader about every 10 s |
| **At least four times the recent latency** | All 7 jobs of 3 runs committed, in 3.6 to 29.6 s, with at most 2 evictions each |

The stall after a killed leader did not change: a median of 1.12 s before and 1.15 s after. In the earlier
runs of both rows the busy processes started one by one, so short jobs escaped part of the load.

## 4. A leader without workers

A leader that reached etcd but no worker kept its term, and the job made no progress. Followers could count
the workers that ask them for a session and then campaign, but workers that hear nobody would rotate the
leadership forever. Instead the leader resigns when it has lost most of the workers that it once had. Its
successor never had them if they are really dead, so a mass failure costs one change of leader. The first
version counted from the last heartbeat, and under a 6 s timeout it resigned at once; it now waits 2 s after
the sessions have ended.

## Not a fault: generations in clean jobs

Three clean jobs of 100M ratings on 8 workers ended in generations 10, 6 and 6. The leader logged no
suspicion, and every generation preceded the first pass: standbys finish copying at different times, and
steps are batched for only 20 ms.

## Random faults

A throwaway test applied 96 random faults of one or two nodes (kills, lost disks, pauses and partitions) on
four clusters, under the history checks of the fault tests. It found no violation.
