# One leader for 1,000 workers

## Problem

In release 0.3.0 every node had four connections to the leader, which answered up to 4,000 heartbeats a second. With 512
workers and no job, its two-core machine used 1.7 cores. A commit whose writes took 0.2 s took 16 s, and 67 s after a
change of leader. The same thread renewed the term. A new leader made four TLS handshakes per worker, sent each its own
copy of the placement, and evicted those that had not arrived after 300 to 600 ms.

## Who talks to the leader

The cost is per packet, not per byte. Only the last option was built; the others' figures are calculated for 1,000 workers.

| Option | Heartbeat round trips per second at the leader | Drawback |
|---|---|---|
| A longer interval | 1,000, which the lease of 3 s needs | A crash stalls the job for seconds |
| Ring neighbours watch each other | 1,000, for the leases | Broadcasts and elections cost as before, and there is no ring without a job |
| The other meta nodes relay | 40 | The load moves to machines that run etcd |
| A tree of degree 8 | 80 | A failed root makes up to 488 workers late until a repair, over connections that are not open |
| **16 groups, with four relays each that take turns** | **160** | A relay forwards 156 round trips a second |

Sessions, leases and heartbeat ages remain between the leader and each node, so the argument for P5 is unchanged, and a relay
keeps no state. The leader now requests each heartbeat, so that a group's answers arrive together and share a packet. Because the
relays take turns, no failure has to be detected before the group is reached again: with three of four dead, heartbeats come every
400 ms. Reports and commands take the route of the newest heartbeat, are numbered, and are sent again until a heartbeat acknowledges them.

A bundle holds a shared attachment once. So a placement, a pass or a job's list of shards leaves the leader about 16 times.
That replaced the tree that spread passes, and its direct send to every worker after 300 ms. On 500 workers a pass is now
sent 16 + 31 times in series instead of 3 x 8, but over open connections. We did not time the two against each other.

The interval is 100 ms at any size. A heartbeat's age is now exact instead of up to one interval too high, so a crash stalls
a job for about 0.1 s longer.

## Other changes

| Change | Effect by itself |
|---|---|
| The term is renewed on its own thread | `MetaServiceTest.ABlockedMainLoopKeepsItsTerm`. A coordinator that hangs is replaced after 30 s instead of 1 s |
| A new leader gives each known node the failure timeout, from the last arrival | A pause of 750 ms in an election evicts nobody. Killing the leader and a worker stalls a job for 2.3 s instead of 1.8 |
| One turn of the loop applies all small blob reports | Not measured alone |
| The first replication batches its steps for an eighth of the attempt's age | 3 or 4 generations on 512 workers; 0.3.0 had 33 on 128 |
| A link's stall lasts until its last report, and may last 10 ms per worker | With statuses 1 s apart, one report was enough to exclude a worker |

## Results

`bench/leader_load.py`, one run each, on virtual machines whose traffic passes through tunnels on their own cores. The five meta
nodes had two cores each, and the workers shared four-core hosts. The job has 200M plays and two epochs. The figures of 0.3.0 are
from another cluster of the same shape.

| | 0.3.0, 512 workers on 32 hosts | Relays, 512 on 32 | Relays and less polling, 1,000 on 50 |
|---|---|---|---|
| Grid size | 2,048 | 2,048 | 1,000 |
| Cores of the leader's machine, idle | 1.7 | 0.35 | 0.42 |
| The same during the job | | 0.86 | 0.83 |
| Commit | 16 s | 0.37 s | 0.25 s |

The goal during a job was 0.7 cores. The figure includes `dsgd submit --wait`, which ran on that machine. In a profile of the training
of a smaller job, that client took about 0.09 cores, the coordinator's loop 0.28, the tunnels 0.11 and etcd 0.06.

| 10M plays and one epoch, on 1,000 workers | Total |
|---|---|
| No fault | 20.7 s |
| The leader is killed during ingest | 20.9 s |
| The leader is killed in the first pass | 21.9 s |

No worker was evicted. The commit was too short for the script to hit, so only the simulator covers that phase. A pass with almost
no work takes 0.28 s on 512 workers and 0.37 s on 1,000, from its release to that of the next.

## What went wrong

- **Unlimited direct packets collapsed the leader.** A worker that is late or dead is also contacted directly, in case its relays
  are the cause. To an overloaded leader every worker is late. In the simulator, at 1 ms per packet, all 120 workers timed out
  and one commit took 54 s. A round now has at most 28 such packets, and dead workers return through relays.
- **Polling remained.** With relays alone the leader's machine used 0.86 cores in a job on 512 workers. A fifth of the
  coordinator's time built the status for a waiting client, and an eighth planned an unchanged placement.
- **A full disk never recovered** under the new timing, because saving an existing shard again needed room for a second copy.
