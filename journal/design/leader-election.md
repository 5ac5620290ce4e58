# Leader election: a heartbeat key instead of an etcd lease

## Problem

A lost coordinator may stall training for 3 s in all, so a new leader should commit within about
1.5 s. Its etcd member may die with it and be the raft leader. An overloaded host must not cause
endless elections.

All figures: five members of etcd 3.4.16 on loopback, heartbeat 50 ms, election timeout 500 ms,
pre-vote. The 32-core machine was shared, with a load average of 40 to 90.

## Options

| Seconds, median (worst) | The member was a raft follower | The member was the raft leader |
|---|---|---|
| Lease of 1 s, the shortest; kill until the key expires (8 trials each) | 1.29 (1.42) | 2.37 (2.62) |
| Heartbeat key; kill until the new leader's second write (10 each) | 1.10 (1.79) | 1.09 (1.26) |
| Heartbeat key; pause, likewise | 1.10 (1.14) | 1.16 (1.26) |

A new raft leader restarts every lease, so the two timeouts add up, and the campaign and the snapshot
would still follow. With a heartbeat key they overlap. **We chose the heartbeat key.** It costs about
seven small writes a second. `meta_failover` measures its rows; the lease row came from a throwaway
script.

## Stability without faults

`meta_failover --trials 0`, with a write every 10 ms, one run each:

| Condition | Terms | Writes |
|---|---|---|
| All five nodes and eight busy loops on 2 cores, 120 s | 1 | 2,431 |
| Every `fdatasync` of etcd delayed by 300 ms (strace), 45 s | 1 | 47 |

A campaign compares the heartbeat's revision, so it loses to a heartbeat that is merely queued behind
a slow disk. With a delay of 600 ms, above etcd's election timeout, the run did not finish within
110 s. We did not investigate; such disks are unsupported. None of these runs needed the doubling of
the timeout after frequent terms, so its effect is unmeasured.

## What went wrong

- **Linearizable reads stall after a raft election.** Polling the lease's key with them gave 4.34 s
  (6.53) instead of 2.37 s. In etcd 3.4.16 a new raft leader drops a read index request until it has
  committed an entry, and the asking member's read loop then waits for its request timeout. Our first
  version polled that way and only escaped by hedging (raft leader killed: 1.13 s, worst 1.83 s). Now
  polls are stale reads, and whatever must be current goes through the raft log.
- **The gateway returns at most 4 MiB**, whatever `--max-request-bytes` is. An 8 MB value committed,
  and then no leader could load its snapshot. Values are now stored in 16 KiB chunks, so a page of
  200 entries always fits.
- Pages need no pinned revision, which compaction could remove: each is guarded by the term, and the
  only writer waits for the read.
