# User epochs in waves

## Problem

A user epoch of plays only reads the item rows, but it ran in the ring. Every segment decoded, encoded and forwarded each row, and the lag rule and the window
chained all workers. With 25B pairs on 40 workers, the median worker waited for 56% of the training.

## Design

The engine begins every stripe, packs the home columns and **lends** the segment (`src/engine/lent_segment.h`). An item epoch returns solved columns
to it. A user epoch supplies waves, which the engine runs like blocks, so snapshots, leases and the ledger need nothing new.

| Part | Job |
|---|---|
| `ColumnItems` | A bitmap per column of the rows that a segment has, from ingest |
| `WavePlanner` | Takes the columns in descending cyclic order from the stripe that is furthest behind. A worker's replicas share one table, with the union of their rows |
| `ColumnFetcher` | Requests up to 2 MiB of table from the home replica with the least outstanding bytes. At most 16 MiB per server and 96 MiB in all are outstanding |
| `ColumnServer` | Selects the rows in a task, and has at most 48 MiB of replies undelivered |
| `WaveRunner` | Keeps two or three waves in reused storage |

- **Size of a wave.** An epoch has one wave per 20 plays of the mean user ([at first 8](user-epoch-bytes.md)), up to 8. It has more, up to 32, if two would not fit into the memory that the estimate has for
  the ring's parcels and for a checkpoint. `dsgd train` runs one wave at a time, of at least a sixth of the items.
- **Overlap.** Stripes that span n columns take d + n - 1. With adjacent segments, the repeated columns are the worker's own.
- **Joins.** A snapshot holds the stripes' positions and the packed columns, but no waves. The planner treats a joiner as stripes that are behind. An owner without the
  memory to copy its rows waits until the joiner has reported.
- **Connections.** A worker talks to a third of the others or more. It stripes replies to 128 peers at most, and closes unused streams beyond 1,536.
  Calculated for 1,000 workers, that is about 670 handshakes in place of 2,700. No cluster of that size was run.
- **Stragglers.** The status reports the mean sub-epoch of a worker's stripes, because the slowest stripe advances by whole waves. The detector is unchanged.

## Invariants

`tests/simulation/` checks them on packets and progress events.

| Invariant | Promise |
|---|---|
| A replica runs each block once, and an epoch commits only when every active replica has run all of them | P3 |
| Rows are requested only from in-sync replicas of their home. The stripe's digest covers its packed column, since one server may feed all replicas of a segment | P3 |
| A block is finished once every active replica has run it, and a snapshot has all blocks that its source has run. So no failure repeats a finished block | P4 |
| No wave of a stripe starts without the coordinator's lease | P5 |
| A reply from an older generation is not used, and each generation repeats the unanswered requests | P6 |
| Each reply answers one request of its generation. Without faults, a worker fetches a column at most twice | P7 |

A survivor may be several waves behind a replica that fails. It would have run those blocks anyway, so `max_sub_epochs_repeated` does not count them.

## Measurements

All are from a shared 32-core virtual machine at a load average of 50 to 120, with the whole cluster on four CPUs. Ranges cover three runs.

One user epoch of 20M plays with 322,580 items on 12 workers. A proxy limits what each worker receives to 3 MB/s. The time includes the first pass, Gramians and barriers.

| | MB per worker | Training, s | With 40 ms each way, s |
|---|---|---|---|
| Release 0.5.0 | 17.7 | 6.9-7.2 | 7.4-7.6 |
| Waves, with a repeat after three times the mean reply time | 14.5-17.9 | 6.6-7.6 | 7.4-7.6 |
| Waves | 9.3 | 4.4-4.9 | 4.8-5.0 |

The busiest link needs 3.2 to 3.8 s for its bytes. A worker no longer receives its own quarter of the columns, and the rows of the new kernel are smaller.

**The first rule for repeats was wrong.** Behind a full link every reply is late, so nearly every request went to a second server before the cancellation could act.
A request is now repeated only after twice the longest recent reply time, and only while at most two servers are awaited.

Four epochs of 40M plays with 266,666 items on 12 workers, over loopback:

| | GB sent | Training, s | CPU of the job, s | Peak MB of a worker |
|---|---|---|---|---|
| Release 0.5.0 | 3.48 | 7.7-7.9 | 40-41 | 218-221 |
| New kernels, waves, and item epochs in the ring | 2.32 | 6.3-7.2 | 34-38 | 242-248 |
| New kernels, waves and visits | 1.75-1.81 | 4.6-5.4 | 29-32 | 196-199 |

With the old kernel and raw rows, waves gave the ring's digest and changed little by themselves: 3.5 s against 3.7, and 0.34 GB against 0.42, in one run of 20M plays on 8 workers.
Ratings are unchanged: 2.2 to 2.3 s for both releases on 8 workers. Their window was not varied.

In one process, 20M plays with a million users and a million items peak at 697 MB in release 0.5.0. One wave and all columns packed twice took 890 MB. Bounded waves, and
item epochs that pack only the running columns, take 790 MB. The rest is mostly the packed columns, which the estimate now includes. With 50,000 items all take 294 to 300 MB.

## A slow worker still sets the pace

Four workers had one CPU each, and one of them, which changed every 0.7 s, ran at half speed. Training took 1.61 and 1.63 times as long in release 0.5.0, and 1.53 and 1.73
times with waves and item epochs in the ring. The aim of 1.25 is missed. No other worker waits for the slow one inside a user epoch, but the barrier waits for its replicas.
Waves hide a slow worker only while its links take longer than its arithmetic. With 25B pairs on 40 workers they should: about 10 s at 150 MB/s, against 3 to 5 s.

| Option | Why not |
|---|---|
| A replica that is behind copies finished stripes | Calculated, not built. A user has 288 bytes, which cost 2,300 core-ns on a real link, and its 62 plays cost about 1,000 to solve. No stripe is finished before its source's last wave. The copy would also not be an independent digest |
| The next pass starts once one replica of each segment has finished | It would let a slow worker catch up later, and is the way to 1.14. [Built later](late-replicas.md) |

## A bug that waves exposed

A worker that holds all columns can finish a pass alone. In one seed only that worker had the newest pass, reported it and failed. The barrier then ignored the survivor's
reports of the pass before, from which the coordinator computes the lost definition again. It now orders reports by generation first.
