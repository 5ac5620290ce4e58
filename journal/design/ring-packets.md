# Work per packet and per row in the ring

## Problem

With 0.3.0, an epoch of 25B plays took 76 s on 500 two-core machines, and a byte cost a worker 20 ns against 8 in bulk.

All figures are single runs on two-core virtual machines (AMD EPYC) whose traffic passes through tunnels on their own cores. Their speeds
differ by up to 2x and drift, so wall times within about 8% are equal. CPU time is that of the median host, sampled as in
`bench/worker_profile.py`, and includes stolen time. TCP segments are those received, the tunnels' own included. Jobs ran with
`bench/submit_jobs.py`, `--objective plays --item-precision compact` and seed 11.

| Job | Machines | Input and options | What it shares with 25B on 500 |
|---|---|---|---|
| Small | 48 | `ratings=221000000,ratings_per_item=62 --grid-size 192 --epochs 4` | Four stripes per segment, blocks of 6,000 plays, 0.8 MB per column and worker |
| Large | 32 | `ratings=1600000000,ratings_per_item=120 --grid-size 448 --epochs 2` | 50M plays per worker, columns of 30,000 items |

A first profile of 0.3.0 (32 machines, 1.6B plays, 26M items, d = 2,048, 1.2 GB per worker) gave these core-seconds per epoch: kernel and tunnels
for the network 17, the solver 11.8, the codec 4.7, fresh pages 2.3, and `malloc` 2.0.

## Changes

The small job. From the third row on, its window was raised from 12 to 32 sub-epochs, since the large jobs' is about 100.

| Version | Epochs, s | User + system, core-s | TCP segments |
|---|---|---|---|
| 0.3.0 | 18.3 | 9.4 + 12.3 | 221,000 |
| Replicas share acknowledgements and packets of rows | 17.3 | 9.1 + 10.7 | 195,000 |
| One buffer pool, for all sizes and for received rows; an acknowledgement every 32 sub-epochs, not 12 | 15.5 | 8.9 + 10.2 | 174,000 |
| Two columns per update, with the delayed acknowledgements below | 14.0 | 8.5 + 8.9 | 161,000 |
| *Another cluster:* 0.3.0 | 16.2 | 9.2 + 11.1 | 205,000 |
| All of the above but that delay, the new codec, and every third worker as feeder | 13.3 | 7.5 + 8.0 | 142,000 |
| Loaded feeders avoided | 12.9 | 7.4 + 8.4 | 141,000 |

In the last two rows the model had changed, with equal bytes, and a straggler was replaced without a spare.

- **Column order.** An owner used to hear the owners of two sources, and to take distant rows only from owners. Waiting for the previous
  owner implies all earlier ones, so that is now the only rule, and any replica may feed any other.
- **Loaded feeders.** The ring runs at the pace of its busiest worker, which cannot avoid receiving but need not send. In the large job the
  hosts sent 4.1 to 5.4 GB before and 2.0 to 5.5 after, counted in and outside the tunnels. The gain in wall time is within the noise.
- **The stride.** Added to the window, it raised the memory estimate of a 25B job by over 1 GB. It is now at most half of the window,
  and a receiver tells its sources when it will acknowledge next.
- **The codec** kept partly filled words between vectors and rows. Now each vector takes whole bytes, at the same size.
  `row_codec_benchmark` on a busy machine, medians of 15 alternating runs, in ns per row:

  | Format | Encode | Decode |
  |---|---|---|
  | Shared words | 65 | 42 |
  | Whole bytes | 56 | 32 |
  | That, with the widths chosen one row ahead | 41 | 32 |

- **Constant items.** While users are solved, a row travels without 6 bytes of step state, and its home keeps the original.
  Its own gain in time was not measured.

## Result

| Large job, both epochs | Seconds | User + system, core-s | Idle, core-s | GB |
|---|---|---|---|---|
| 0.3.0 | 48.1 | 35.9 + 27.3 | 23.7 | 48.4 |
| After | 35.6 | 31.0 + 23.2 | 9.3 | 46.0 |

Part of the idle time went with the change to equal segments. Per epoch the solver now takes 9.2 core-seconds and the codec 2.4, and 0.72 GB would
take 5.8 in bulk. That roofline is 8.7 s on two cores, and an epoch takes 17.8. The rest is interrupts and wake-ups in the tunnels, stolen time
(3.8 core-seconds), and the slowest host, which is never idle. The others' wait for it is the idle end of each pass.

## What failed or was not built

| Option | Result |
|---|---|
| The transport acknowledges after 120 ms, not 20, without `TCP_QUICKACK` | 0 to 2% fewer segments, and 16.1 and 13.3 s against 15.5 and 12.9 |
| Chunks of 1 MiB, no striping below that, and a delay of 100 ms | Large job: 36.4 s against 35.6, with as many segments |
| Forward constant rows without encoding them again | Not built: about 3% of every second epoch with the new codec (calculated) |
| Standbys that do not recompute while items are solved | Not built. Rows would need a second receiver, which costs as many bytes, or two crashes would repeat many sub-epochs |

## Crashes

A joining replica used to pause its segment, and so the ring, for the whole transfer of the snapshot. Now the owner goes on until the
joiner's first report, and sources retain its parcels within the memory of their window. That change's own gain was not measured.

| Two neighbours killed in the first epoch | Clean | With the crash |
|---|---|---|
| 5.5B plays on 110 machines, 5 of them spares | 72 s | 80 s |
| The large job, without spares | 69 s | 104 s |

Without spares, the survivor before the gap owned three segments, joined a further one, and was saturated for 28 s by copies of ratings and rows.
Taking a snapshot from a standby, and letting one joiner forward it to the other, would leave it one snapshot of three to send. Neither was built.

## A superseded owner

Standbys run ahead, so the lag rule alone let an owner that woke train through their whole lead. A bound of two sub-epochs without a clock needs a round trip per two
sub-epochs: 20 s per epoch at d = 2,048 and 20 ms (calculated). So the owner holds a lease of 0.5 s from its standbys, and falls back to that round trip without it.

With the lag rule removed, `test_two_adjacent_workers_die_with_their_disks` now fails, on standbys that are 5 and 4 sub-epochs behind in two runs.
`test_a_lagging_standby_is_promoted` fails with a `max_sub_epochs_repeated` of 3, 2 and 5 in three runs.
