# Making more machines mean more speed

## Problem

With 0.2.0, 500M ratings took 28 s on one 8-core machine and 37 s on eight. 25B plays took 581 s on 500 two-core
machines, where the median worker waited 69% of the time.

All machines here are virtual (AMD EPYC, family 26), with five separate meta nodes and `synthetic:` input of seed 7. Their
traffic passes through user-space tunnels on their own cores. Every start gives other machines, and their speeds drift within
minutes, so figures from different clusters differ by 20% and more. Figures are single runs unless several are listed.
Current figures are in [performance](../../docs/performance.md).

## The network's roofline

`bench/link_rate.py`, with all hosts sending at once. MB/s sent per host: slowest, median, fastest.

| Connections | 8 x 8 | 64 x 8 | Round trip meanwhile, 8 x 8 |
|---|---|---|---|
| One to the next host | 27, 56, 221 | | 2 to 25 ms |
| Four to it | 63, 100, 356 | 35, 115, 344 | 18 to 77 ms |
| Eight to it | 88, 110, 358 | | 37 to 139 ms |
| To the next three hosts (one each; three each on 64) | 90, 224, 322 | 75, 240, 424 | 6 to 20 ms |
| One each to 7, or 12 | 134, 300, 409 | 119, 300, 436 | 18 to 54 ms |

Four things follow.

- A pair of hosts carries two flows, each limited by itself. CUBIC in place of BBR changed nothing.
- A slow host sends equally slowly to every peer, so no order of the ring avoids it.
- **A loaded link has a round trip of tens of milliseconds**, not 2. The lag rule paid that in every sub-epoch, on exactly the
  links that carried the rows.
- A byte that a host sends and receives costs it about 8 ns of CPU. A compact row of 125 bytes costs as much as 22 updates.

## The lag rule

Every replica waited for the other two after each block, so an epoch took at least d one-way delays.

| Option | Delays per epoch | Verdict |
|---|---|---|
| Symmetric, as before | d | 2,048 x 20 ms would be 41 s (calculated) |
| Two levels: report a coarse grid, and apply the rule to tiles of 4 x 4 blocks | d / 4 | Not built. A repeated sub-epoch would be four times as long, and the grid size would no longer bound the workers |
| **Only the owner waits** | None in a cycle | Chosen |

Standbys are upstream of their owner and get their input first, so they are ahead by nature, and the owner rarely waits.
P4 needs only that no in-sync replica is more than one sub-epoch behind *an owner*. Two things had to be added:

- A standby can be promoted while it is far ahead of the other standby. If its lead counted as finished, a second crash would
  repeat all of it. So it reports those sub-epochs, and sends their rows, only as the rule allows.
- A first design let the new owner stay silent until the other standby had caught up. That can deadlock in a small ring, where
  the laggard's input depends on the silent owner's output.

The simulator used to check that no replica is ahead of any other. It now checks the same bound on everything that an owner
traces, reports or sends, and the check at each promotion is unchanged. Progress is sent once per column instead of four times.

## Several paths

| Option | Extra bytes | Verdict |
|---|---|---|
| Relay part of a link's bytes through other workers | The relayed part, twice | Not built: bytes are the most expensive resource |
| Reorder the ring | None | Not built: it needs all pairs measured, and does not help a slow host |
| **Six connections per peer**, 256 KiB chunks to the least loaded | None | Chosen |
| **All three replicas of the source send**, in turn | None | Chosen: three links instead of one |
| **The receiver asks the replica with the fewest outstanding requests** | A request per parcel | Chosen |

An owner used to take rows only from owners. It now takes them from any replica, and waits for a small message from the
source's owner, so that a column still has one owner at a time. With three workers no row crosses the network at all.

| Job | Version | Ingest | Epoch | Total |
|---|---|---|---|---|
| 500M ratings, 8 x 8 | 0.2.0 | 19.0 s | 3.6 s | 37.8 s |
| | Connections, feeders in turn, lag rule | 12.8, 11.2 | 2.2, 2.3 | 24.7, 23.0 |
| The same, `--replicas 1` | 0.2.0 | 3.6 | 3.1 | 19.2 |
| | Connections: **their own gain**, since the other two need standbys | 3.5 | 1.7 | 12.3 |
| 2B ratings, 64 x 8 | 0.2.0, on earlier clusters | 13 to 24 | 14 to 20 | 91 to 126 |
| | Connections, feeders in turn, lag rule | 14.6 | 8.6 | 57.8 |
| | With requests and packed ratings | 10.7 | 7.7 | 50.1 |

The lag rule and the feeders were built together, so their own gains are not known. The requests' gain, 10% of an epoch, is
within the difference between clusters. The guess was 1.7x, from the send rates of three neighbours. It was wrong because a slow
host must still *receive* every row: at 2B all 64 hosts moved 55 to 65 MB/s while 6 of their 8 cores were idle, and the two
with the longest queues had 2.5 and 3.5 cores stolen by their hypervisor.

Other grid sizes did not help 500M ratings on 8 x 8: an epoch took 2.9 s at d = 64 and 3.2 s at d = 512, against 2.2 s at 176.

## Work per row

On 64 x 2 cores with 50M plays per worker, as in the 25B job on 500, a worker's two cores went to: the solver 20%, packing rows 9%,
tunnels 12%, fresh pages 7%, other kernel work 10%, and idle 28%. The slowest worker was never idle.

| `row_codec_benchmark`, busy machine, ns per row | Encode, cached / not | Decode, cached / not |
|---|---|---|
| 32-bit lanes | 99 / 134 | 63 / 77 |
| **16-bit lanes, unrolled by rank, prefetching** | 73 / 90 | 48 / 57 |

The codec is bound by instructions, about 450 and 300 per row. A format with one width per 32 factors would halve them, but five
more bytes per row would cost more in the tunnels. Handing unpacked rows to the next replica on the same worker would save about 7%
of a worker's CPU time (calculated) and triple the memory of retained parcels; it was not built. Parcels are now reassembled in
pooled buffers, whose own gain was not measured.

## The leader

With 500 workers, each pass sent the leader 50 MB of Gramians and took 65 to 135 MB of transforms and sampled rows from it (calculated).
Both now use a tree of degree 8 over the workers. The sums are exact, so the tree changes no bit. Each generation repeats
them, like all reports. A worker that lacks a pass 300 ms after its release gets it directly, which covers failed relays and spares.

## Checkpoints

25B plays on 64 x 8 wrote three checkpoints in 295 s of training, each 6 GB per worker, and the commit, which writes as much, took 8 s.
A checkpoint serves only after more than two failures, so the default interval went from 60 s to 300.

## Results

Each pair ran on the same machines, first one release and then the other unless marked.

| Job | Machines x cores | 0.2.0 | 0.3.0 |
|---|---|---|---|
| 500M ratings | 8 x 8 | 34.4, 35.2, 35.8 s | 20.3, 18.8, 19.0 s |
| `dsgd train`, 500M ratings, alternating | 1 x 8 | 30.6, 27.1, 30.0 s | 27.0, 27.7, 31.5 s |
| 2B ratings | 64 x 8 | 123.1 s | 44.8 s |
| `dsgd train`, 100M ratings, alternating | 1 x 8 | 5.3, 5.0, 5.1 s | 5.1, 5.2, 4.9 s |
| `dsgd train`, 100M plays, alternating | 1 x 8 | 6.5, 6.2, 6.4 s; NDCG@10 0.090 | 7.0, 7.6, 6.6 s; 0.094 |

25B plays ran once on each size. 0.2.0 took 581 s for six epochs and NDCG@10 0.057, on another cluster of 500 x 2.

| Machines x cores | Epochs | Ingest | Training | Commit | Total | Sent | NDCG@10 |
|---|---|---|---|---|---|---|---|
| 64 x 8 | 6 | 87 s | 225 s | 7 s | 319 s | 1.6 TB | 0.050 |
| 500 x 2 | 8 | 56 s | 608 s | 51 s | 716 s | 7.9 TB | 0.062 |

**On 500 x 2 this is a failure:** the job is slower than with 0.2.0, for a better model. It passed 0.057 after epoch 7, at about 600 s.

- **Six epochs of the new optimizer do not converge at 25B.** NDCG@10 by epoch was .005, .030, .016, .033, .056, .051, .061 and .062.
  The default is therefore eight from 4B pairs. That threshold lies between the sizes tried, and was not searched.
- **An epoch took 76 s where the bytes explain 27.** About seven workers were always busy, with stolen time and tunnels, and the
  median one waited 454 s. They stayed below the straggler factor of 2.5. The ring's pace is that of the worst of 500 hosts,
  so a lower factor while spares exist is the first thing to try.
- **The leader changed twice without a fault**, and the second time as the commit began, which then took 51 s. The new leader's two cores
  were fully busy at the end of the job. The cause was not found.
- Two neighbours were killed in epoch 4, and one straggler was replaced. The job kept its attempt and repeated no sub-epoch.

## Repair without a pause

Not built. A joining replica pauses its segment while the rows arrive. Letting it catch up by replay would hide about 70% of that
pause (calculated), but its sources would have to retain up to a whole pass of parcels. Deferring the repair near the end of a job would be
cheapest, and was rejected because it leaves the job with two replicas on purpose.
