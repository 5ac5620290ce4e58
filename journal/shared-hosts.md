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
