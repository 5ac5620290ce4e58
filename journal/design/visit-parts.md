# Parts of columns, and backlogs

**Problem.** [Visits](visits.md) train a block once, but left the machines idle. Each figure is one run of an item epoch.

| Machines | Ring | Visits | Cause |
|---|---|---|---|
| [16 x 4 cores](../measurements/epochs-on-machines.md), 2B pairs | 5.7 s | 6.0 s, or 2.3 with 16 times the window | P4's window of d/2 blocks holds W/6 visits |
| 8 x 8 cores, 3.3B pairs | 9.9 s | 11.6 s | The same |
| 123 x 8 cores, 46B pairs | 133 s, with a replacement in its course | 44 s, at 17% compute and 88 MB/s | A slow link was never bypassed |

**Roofline.** Every column passes every segment, through the links of its three replicas. So an epoch takes at least the item table over the lowest sum of three neighbours' rates:
9.3 GB over about 400 MB/s in the last row, or 23 s. Its cores need 14 s.

## Parts

Items are independent in an item epoch, so a column travels in K equal ranges of its items. A part is a column to the protocol, and its blocks count 1/K each. The window then holds KW/6 visits of the same total work.
K gives 48 visits, but is at most 16 and leaves 512 pairs to a part of the mean block: 3 on 128 workers, 8 on 40, and 16 on 16. No bit depends on it.

A block has no index by item. The decoder skips 128 pairs at a time by summing their gaps, and stops after the part.

| Option | Why not |
|---|---|
| Charge a visit's blocks as they run, or count two holders only against that pair | A third more each, where 8 to 16 times is needed |
| A larger d | The window in visits does not depend on d |
| Every Kth item | Each part would decode the whole block |
| Ranges with equal plays | The tail's part would have most of the bytes, and its bounds would have to travel |
| More threads per visit | It exists, at 1.4 to 2.4 times the CPU time, and does not shorten a transfer |

`bench/experiments/item_epoch_cost.py` on 8 workers of one thread, on 4 CPUs of a busy machine, with 100M pairs. Two runs each, before the backlogs:

| | Ring | K = 1 | 3 | 8 |
|---|---|---|---|---|
| CPU seconds | 14.6, 13.0 | 7.0, 7.0 | 7.3, 7.0 | 7.1, 8.3 |
| MB sent | 522 | 495 | 305 | 255 |

Parts halve the bytes there, since they need no witnesses. Packets from 32 KiB now use several connections, in place of 128, because one gave 110 MB/s.

## Backlogs

A visit of three segments sends a column to every third worker, so the ring has three lanes. A sender left its lane only if parts waited for the next worker's threads. Those that waited for a link
did not count, since the link might be its own. On 123 machines the lanes kept rates such as 50, 70 and 100 MB/s, each that of its slowest host.

Each worker now reports its **backlog**, the parts that wait for its threads or its link, to the holders of the preceding segments. A sender takes the trainer with the least backlog and undelivered parts, less
S/2 for each segment that it can train, where S is the visits in a window. A sender that is bound by its cores takes S/8. Equal backlogs change nothing, however long they are.
No backlog puts three consecutive trainers into one rack: the simulator's loss of a rack found that they then lost a block that three workers had held.

## The model

`bench/experiments/visit_schedule.cc` had given each visit all threads, and predicted 1.85 times the bound on 16 machines. With one thread per visit it gives 5.9 s, as measured. Time over the bound, before the backlogs:

| Workers x threads, MB/s | K = 1 | With parts |
|---|---|---|
| 128 x 8, 400 | 1.15 | 1.10 (K = 2) |
| 40 x 8, 400 | 2.94 | 1.09 |
| 16 x 4, 200 | 3.79 | 1.08 |
| 8 x 8, 200 | 5.63 | 1.15 |
| 4 x 8, 200 | 6.05 | 2.33 |

Seconds on 123 workers with the table above. The links have 200 MB/s, or are drawn twice from 70 to 320 MB/s, with up to 20 ms of delay at the slow hosts.

| | Equal links | First draw | Second draw |
|---|---|---|---|
| The bound | 16.3 | 25.0 | 29.6 |
| K = 1 | 21.2 | 40.8 | 42.4 |
| K = 4 | 17.4 | 38.5 | 40.4 |
| K = 2, backlogs without the undelivered parts, S/4 | 18.7 | 31.9 | 38.7 |
| K = 2, backlogs and half of those parts, S/8 | 22.4 | 29.4 | 33.9 |
| K = 2, backlogs and those parts, S/2 | 17.9 | 29.4 | 33.5 |
| **K = 4, the same** | 17.6 | 27.3 | 32.1 |

The guess was that the window also limited the large cluster. It does not: parts alone gain 5% there. Backlogs have costs: with round trips of 40 ms an epoch takes up to a third longer than without them,
and on 128 workers with 3 GB/s and changing slow hosts 1.4 times the bound instead of 1.3. `visit_model.py` has no parts: they are further independent columns with a proportional window, which the simulator checks.

**On machines.** With parts and backlogs, the two item epochs of the target's event log on 128 x 8 cores took 28.8 and 27.9 s, for 3.4 and 4.1 GB per worker (one job). The 44 s above were for 3.2 GB of another input on other hosts.
Links and stolen CPU time are now half of the time, and waiting 12 to 15%. Smaller clusters were not measured again.

## Limits between two hosts

The shared machines carry [about 125 MB/s between two hosts](../measurements/links-of-a-night.md), and 300 to six. A lane uses one peer, and its sender left it only once 24 more parts waited for that link.
An undelivered part now counts three times. The model has 64 workers and 27B pairs; each cell is the time over the bound of links of 300 MB/s.

| Weight | 125 MB/s per pair | No such limit | Item tables received, with the limit |
|---|---|---|---|
| 1 | 1.84 | 1.11 | 0.40 |
| **3** | 1.36 | 1.22 | 0.45 |
| 8 | 1.41 | 1.41 | 0.50 |
| 16 times the root of the count | 1.32 | 1.27 | 0.48 |

So it costs a tenth where a host's own link is the limit, and a test's bound on those copies rose from 1.1 to 1.15 times the least. On 32 machines the item epochs took 12.4 and 12.4 s with it, and 13.6 and 13.0 s without (one night each); their rows had shrunk by then, and the cores were 75% busy.

| Option | Why not |
|---|---|
| S/8 per segment for every sender | On 12 machines, 4.7 and 4.4 s instead of 3.7 and 3.4: the noise of the backlogs shortened visits too |
| A window of 12 MB per peer instead of 3 | No change there |
| Every other column travels backwards | Two peers without further bytes, but another serial order, which the ring cannot run |

## The default

From six workers a window has 16 visits or more at the default d, so visits are the default there, with 1% audited. On four the model gives 4.3 s, and the ring's cores alone need 4.7. With one replica the ring stays, since it repeats nothing and skips rows.
The threshold of six is interpolated: no cluster of five to seven machines was measured with parts.

Of the seeds 300,000 to 309,999, with one to three parts and before the backlogs, 6,146 had a cut in the middle of an item epoch and 2,927 lost a visit. One job hung (seed 302,693).
The network had reported a peer as stalled for packets of an earlier generation. The runner asked again only while states were in transit, so that peer never got the witness copies that the window needed. It now also asks while a peer is marked.
With the backlogs, 824 further seeds passed, 390 of them with the rule on racks.

## At 128 workers

All of this is modelled or calculated.

| Concern | Result |
|---|---|
| A hit | An item with 0.1% of the pairs is a chain of 2.6 s. It is in column 0, which leaves first, and adds nothing where links are the limit and 17% with 3 GB/s |
| A lost replica | Its segments have two links instead of three until the repair. An epoch of 12.7 s takes 19.9, and 38 with two neighbours lost |
| States in memory | 70 parts of 1.8 MB per worker at K = 2, and up to 240 before a segment with one replica. Holding witnesses back at a long backlog changed nothing, and was removed |
| The memory estimate | Solved home columns take 260 MB, those states up to 430, and the threads' workspaces about 200. The estimate has over 1 GB for the ring's parcels, which they replace |
