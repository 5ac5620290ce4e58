# Several workers on one host

## Problem

2B ratings on 64 eight-core machines took 38 s with one worker on each, and over 117 s with 16. Ring neighbours were on different hosts, so every
worker received its own copy of the item rows over the shared link. The straggler rule replaced 73 workers by spares on the same hosts.

## The order

Position p of the ring holds segments p to p + 2, so the positions p, p + 3, p + 6 and so on hold one replica of every segment. A host's workers take
such a sequence, and the next host continues it.

```
 position   0   1   2   3   4   5   6   7   8   9  10  11
 host       A   B   C   A   B   C   D   E   F   D   E   F
```

A holds segments 0 to 5 and receives each row once, because a replica prefers a feeder on its own host. Neighbours are still on different hosts,
and with one worker per host the order is unchanged. Replicas, segment sizes, ingest slots and stored segments needed no change.

| Option | Rows that a host receives | Verdict |
|---|---|---|
| Consecutive positions on a host, with standbys 16 and 32 positions back | Once | Not built: each worker would receive three streams, and the planner of unequal segments would change |
| Fill three hosts at a time, so that every prefix is a valid ring | Twice on some, unless three divides the hosts | Not built: 416 segments would use 26 of 64 hosts |
| **Every third position, once the grid size is known** | Once; up to twice on two hosts if three divides the ring | Chosen |

The order depends on the number of segments: 2B ratings have 416 stripes, so most of 1,000 workers are spares. A job on shared hosts therefore lists
its input first, and only as many workers ingest as the predicted grid has stripes. If repeated pairs make the grid smaller, the ring is a prefix of
that order and uses fewer hosts.

## Failures

Repair puts a segment's replicas on different hosts while one has room. Workers reserve memory for the loss of two hosts: one further replica from
11 hosts on, and otherwise two. If four hosts or fewer remain, that room may not give every segment three hosts again.

## Other changes

| Change | Why | Effect by itself |
|---|---|---|
| A host has the cost of its slowest worker, and only an idle host is a spare | A spare on a busy host adds neither a link nor a processor | No replacement in 13 jobs; 20 in one job before |
| The core is trained on all of a host's CPUs | Its three holders had one thread each, and all others waited | That pass of the large job: 8.8 s before, 1.0 to 3.0 after |
| The owner is the replica that comes earliest in its host's run | An owner waits for the owner before it, which was always on another host | See below |
| A host's workers share one learned speed, which sets its share of the ring | An untried worker of a slow host would otherwise count as fast | Not measured |

## Results

Sixteen eight-core virtual machines ran `bench/submit_jobs.py` with `ratings_per_item=104,seed=11 --grid-size 104`. That gives each host the 6.5 segments of
2B ratings on 64 machines. The **large** job (500M ratings) also has their bytes per host, and the **small** one (125M, `--epochs 4 --item-precision compact
--initialization core`) their block size. Each figure is one run, from submit to commit, and each block of rows is another cluster.

| Job | Version | One worker per host | 16 per host |
|---|---|---|---|
| Large | The order alone | 25.5 s | 42.3 s |
| *Up to four cores stolen on three hosts:* small | Before | | 31.0 s |
| Small | With the core on all CPUs | 10.6 s | 21.2 s |
| | And owners by host | | **25.3 s** |
| Large | With the core on all CPUs | 21.6 s | 40.0 s |
| | And owners by host | | 38.4, 37.1 s |
| *With the window of d = 416:* small | With the core on all CPUs | 7.8, 7.4 s | 14.1, 16.0 s |
| | And progress acknowledged every 200 ms | | 14.0, 12.6 s |
| | And owners by host | | 12.1, 12.0 s |

In the first row a host received 0.49 GB per epoch, as one worker does. The later acknowledgement was dropped: it saved 2% of the packets, probably
because TCP's own acknowledgements had traveled with the transport's.

An epoch of the small job still takes twice as long, although the compute threads wait 85% of the time. Rows are packed and sent again for every worker
inside the host, which quadruples the bytes that workers send. Owners and standbys exchange progress for every segment, so a host receives four times
the packets. One worker per host remains the fastest layout.
