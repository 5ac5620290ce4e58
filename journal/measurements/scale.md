# Separate machines and 1,000 nodes

The machines were virtual, with traffic through user-space tunnels that use the machines' own cores.
`bench/link_rate.py`, run on all hosts at once, gave 13 to 233 MB/s per link, with a median of about
65. A ring runs at the pace of its slowest link, so every run here is network-bound. Current figures
are in [performance](../../docs/performance.md).

## Progress behind rows

**Problem.** On 8 hosts (200M ratings, 132 MB per host and epoch, slowest link 45 MB/s, so a floor of
2.9 s), an epoch took 4.5 to 4.9 s with three replicas and 3.7 s with one. Compute threads were 28%
busy. The first guess, a saturated event loop, came from misreading `top`. The sockets showed 1.2 MB
queued and a round trip of 38 ms instead of 1: the lag rule's progress messages shared a stream with
the rows.

| Progress messages | Epoch, three replicas | Epoch, one replica |
|---|---|---|
| On the rows' connection | 4.9, 4.9, 4.5 s | 3.7 s |
| **On their own connection** | 3.7, 4.5 s | 3.7 s |

These runs did not alternate, and the links varied between them. The tunnel has one queue per pair of
hosts, so a second connection avoids only the socket's backlog. CUBIC in place of BBR changed the
plain link rates by -9% to +42%, and the slowest by +11%; we leave the system's choice.

## A restart storm at 1,000 nodes

**Problem.** With 1,000 workers on 125 hosts, the first job went through 26 attempts in 65 s and never
finished ingest. No node had failed. Two detectors that were right on 8 workers each ended an attempt
about 2.5 s after its start:

- **Broken links.** Ingest opens about 64,000 TLS connections at once, and some stalled for over 1.5 s.
- **Stragglers.** Among 1,000 workers that share cores, one is always under 40% of the median for 0.7 s.

**Fix.** The link timeout is now at least three times the longest recent stall, and during ingest at
least 10 ms per worker. A straggler needs more windows of evidence in a large cluster, and twice as
many after each retirement. Only a job's first straggler restarts ingest.

**Result.** The next job's ingest took 22 s. One host's 8 workers were silent for 1.3 s at its start,
which cost two attempts and 2.5 s. One link exclusion followed during training, and no straggler.

## 1,000 workers on one machine

**Problem.** On 32 cores that also carried a load of about 60, the leader changed 14 times in 100 s and
ingest restarted three times. Each node is its own scheduling group, so the leader and etcd each got
about a thousandth of the machine. `cluster start` now keeps the workers off one CPU in eight when
there are more workers than CPUs.

**Result.** One attempt: 13 s of ingest and 99 s for an epoch of a million blocks, three times over. The
machine was less loaded than before, so the reservation's own gain is not known. Three earlier runs of two
epochs were stopped after 100 s, still training.

## Power loss and partitions

Eight hosts, five of which also ran a meta node; 100M ratings, 40 epochs, 122 s. In one job:

1. Two adjacent hosts lost power with their unsynced writes, which killed two workers and two meta
   nodes. They returned after 14 s, one with an empty disk.
2. Two hosts, one with the leader, were cut off for 14 s.
3. The next leader's host could receive but not send for 10 s.

The job needed one attempt, repeated one sub-epoch and gave the digest of `dsgd train` on another
machine. In a second job all hosts lost power; it resumed from the checkpoint after epoch 9, repeated
4 epochs and gave the same digest. Then all hosts lost power seconds after a commit, and two disks were
wiped; that version's export was identical to the output of `dsgd train`.

Release 0.2.0 repeated this with 150M ratings, compact rows, 50 epochs and `--checkpoint-interval 8`, on 8 worker hosts
and 5 meta hosts. Two workers lost power, one with its disk; then a worker and two meta nodes were cut off for 8 s.
That took one attempt and repeated no sub-epoch. Then all hosts lost power, and the job repeated 320 sub-epochs from
its checkpoint. The digest and the exported bytes were those of `dsgd train`.

## With compact rows

The same 2B jobs on two different clusters of 64 machines, so only the bytes compare exactly:

| | Bytes per epoch | Epochs | Submit to commit |
|---|---|---|---|
| Ratings, 272-byte rows, d = 576 | 79.6 GB | 5 | 170, 190, 163 s; 241 s with validation |
| Ratings, compact rows, d = 416 | 35.7 GB | 5 | 126 s; 91 and 110 s with validation |
| Plays, 272-byte rows | 79.6 GB | 10 | 371 s |
| Plays, compact rows | 16.8 GB | 6 | 91, 62, 79 s |

RMSE (0.560) and NDCG@10 (0.070) were the same before and after. The last pass of a validated job now adds
0.46 GB. On 8 hosts, ingest took 7 to 9 s with three replicas and 2 s with one, so copying the ratings to the
standbys is now about half of a short job.

## Placing users by taste, and shipping changed rows

`bench/experiments/count_traffic.py` counts the rows that each design would send on 20M generated plays. Users were
clustered by the factors of a model of the same data. Neither design was built. Million rows per epoch, without relays:

| Workers | Users by hash | By taste | By hash, one replica | By taste, one replica | Shipping changed user rows to two standbys |
|---|---|---|---|---|---|
| 8 | 0.38 | 0.38 | 0.38 | 0.38 | 18.0 |
| 64 | 3.05 | 2.84 | 2.67 | 2.07 | 20.4 |
| 500 | 14.9 | 10.2 | 8.1 | 5.4 | 39.2 |

Taste saves 7% on 64 workers and 32% on 500, on data whose users draw 60% of their items from one cluster. It needs an
earlier model, would make blocks uneven, and its effect on quality is unknown. Shipping sends 2.6 to 47 times the rows.

## Not done

- **Ratings are copied to the standbys uncompressed.** The user index and the item delta need about 2.3 of their 4
  bytes (calculated), and real values few bits.
- **Slow links are not treated as stragglers.** At the median link's rate an epoch would take about
  60% of the measured time, but a third of the links were well below the median.
