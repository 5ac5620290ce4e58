# Item epochs as visits

**Problem.** An item epoch of plays only reads the users, yet the ring trained each block on three replicas, and sent every worker
nearly the whole item table. Its lag rule also chained each worker to the slowest. d is the grid size, and W the number of workers.

## The protocol

A column travels in K [**parts**](visit-parts.md), each with its own trainers, copies and ledger. Below, "column" means one part, and a block counts 1/K for each.
A column's **position** is the number of stripes that have trained it. Its **state** is the packed rows at a position, with their digest and
the column's ledger. States are deterministic, so all copies of a position are equal. A **visit** trains the column on the consecutive stripes
that one worker holds, normally three segments, and sends the whole state to a holder of the next stripe. The last state goes to the home's replicas.

| Rule | Purpose |
|---|---|
| A state carries the list of its holders, and its receiver tells them all. A holder drops its copy once three others have later ones | The last three trainers are the copies, at no cost in bytes |
| A visit is **finished** once three workers hold its result or a later state | Two failures lose no finished block |
| Those three are in as many racks and on as many hosts as the least spread segment, and none is retiring | A rack, or any number of handovers, loses none either |
| A worker's unfinished visits have at most d/2 blocks, its **window**, and one visit at most d/4 | Two failures repeat at most d blocks. A superseded trainer stops without a clock |
| A worker whose window blocks a visit, and that has no state in transit, sends copies to **witnesses** | No deadlock, and no extra bytes on a busy link |
| A home lets a few of its columns leave at a time | Bounds memory and queues |
| Each generation starts with every worker's **inventory**, taken after its running visits. The coordinator unites them into the **cut** | One trainer per column and generation. Inventories never change, so a new leader finds the same cut |
| The latest holder in the cut forwards the column, and restores its three copies at once. Unfinished visits stay in their windows | The next two failures are tolerated again |
| A retiring worker keeps its last replica, and its process, until it reports no unfinished visit | Drains and SIGTERM repeat nothing |
| A leader drops at most one worker that other meta nodes reach. With more it waits, and resigns | One failure costs one holder |
| A seeded share of the pairs of column and segment is **audited**: one worker computes only the digest of the result, and the next must reproduce it | Finds faulty hardware. The column waits for nothing, and the barrier needs no further rule |

Replicas do not change until a finished column returns, so a new one copies constant rows and replays nothing. If all holders of a column
are lost, it starts again from its home's rows, in the same attempt. The coordinator takes part once per generation, and sends the empty cut with a new pass.

`max_sub_epochs_repeated` counts the blocks whose start a survivor had heard of, in units of d, rounded up. A visit may die before its first message, so a failure in an item epoch counts at least 1.
The ledger stores visits as runs, so a column without detours takes about ten numbers. Above 3M / d numbers a column keeps only its counts.
At d = 3,072 on 128 workers that is 976, and three parts that change trainers at every hop need at most 3 x 3 x 64.

**Limits.** An epoch takes at least 2d/W round trips, since at most d/2 blocks per worker may await their copies. One flipped bit in a visit is found
only if that visit is audited; resident rows and user epochs are still compared in full. With exactly three racks that take turns in the ring, every third worker is in
one rack, so visits have two segments and send half as much again. The same holds for workers that share a host.

## Options

| Option | Why not |
|---|---|
| Keep the routes, with a witness for every parcel | Calculated: 4.5 GB per worker at 25B pairs on 40 workers, against 6.3 for the ring and 2.6 here. It needs 12 workers |
| The home's owner recovers its own columns | W² messages per generation, nearly all empty |
| Discard running visits at a new generation | Every step of a repair would repeat blocks |
| Resume only when the whole cut has three copies | A second barrier. Keeping old visits in the windows gives the same bound |
| Audit in parallel, on a third worker | The pass would wait for audits, and their inputs would need copies |
| Hold the three copies of the ring, by computing, on small clusters | It is faster there on slow links (below), but is a second protocol |

## The model

`bench/experiments/visit_model.py` reorders messages, changes generations, and evicts two workers at any step, also during a recovery. They may keep
running. It found no violation in 5,000 schedules, and each of eight mutations fails within nine. Its first check was wrong: it counted an evicted worker's copy with those of later generations.

## Choosing trainers

These are the policies for whole columns, on equal links. [Parts and backlogs](visit-parts.md) has the present one.

`bench/experiments/visit_schedule.cc` runs the real protocol on modelled cores and links. Each cell is the time over the larger of the bounds
of cores and links, and then the item tables that a worker receives. "Slow" has a quarter of the workers at half speed. S is the visits in a window.

| Policy | 40 workers, 150 MB/s | 128, 150 MB/s | 16, 150 MB/s | 16, fast links | The same, slow |
|---|---|---|---|---|---|
| S/2 + 1 columns away per home; bypass a backlog above S/3 | 1.32, 0.42 | 1.15, 0.36 | 1.95, 0.66 | 1.13, 0.71 | 1.78 |
| S/2 columns | 1.17, 0.39 | 1.08, 0.36 | 1.84, 0.51 | 1.47, 0.56 | 2.30 |
| S/2 + 2 columns | 1.53, 0.46 | 1.23, 0.37 | 2.20, 0.75 | 1.11, 0.73 | 1.57 |
| Admit a column whenever the home is idle | 1.52, 0.46 | 1.82, 0.48 | 1.95, 0.66 | 1.13, 0.71 | 1.83 |
| Witnesses also while states are in transit | 1.73, 0.58 | 1.77, 0.48 | 1.96, 0.71 | 1.10, 0.72 | 1.87 |
| Visits of d/8 | 1.32, 0.42 | 1.15, 0.36 | 2.20, 0.79 | 1.07, 0.87 | 1.49 |
| Count running visits in a backlog | 1.33, 0.42 | 1.16, 0.36 | 1.94, 0.65 | 1.11, 0.73 | 1.46 |
| Bypass any backlog | 1.50, 0.44 | 1.47, 0.39 | 1.96, 0.64 | 1.12, 0.72 | 1.53 |
| The first choice | 1.16, 0.39 | 1.07, 0.35 | 1.85, 0.51 | 1.10, 0.88 | 1.36 |

Each row changes the first one. Links want few columns and long visits, and cores want the opposite, so a worker compares the times for which it has had a running visit and an undelivered state.
If the first is longer, it lets S/2 + 2 columns leave and bypasses a backlog above S/3; otherwise both are S/2. Witnesses are then 2% of the bytes on 40 workers with
150 MB/s, none on 128, 13% on 16, and 37 to 45% where links are fast. A round trip of 40 ms raises 1.16 to 1.31, and leaves 1.07 on 128 workers. On 40 workers with 1 GB/s it makes an epoch take 11 s instead of 3.
A peer that acknowledges nothing for 150 ms gets no further columns, but those that it has wait for its eviction.

## Measurements

`bench/experiments/item_epoch_cost.py`, with one thread per worker, all on 4 CPUs of a busy machine, d = 64 and the kernel of 0.5.0. Each cell is the ring, and then visits, for one item epoch.

| Workers | 40M pairs: seconds, worst of three | CPU seconds | MB sent | 10M pairs, round trips of 40 ms: seconds, one run | 10M pairs, 5 MB/s per worker |
|---|---|---|---|---|---|
| 4 | 1.35, 0.63 | 4.9, 2.2 | 105, 208 | 0.41, 2.00 | 1.44, 2.53 |
| 8 | 1.33, 0.67 | 5.0, 2.5 | 214, 217 | 0.61, 1.21 | 1.52, 1.81 |
| 16 | 1.71, 0.79 | 6.4, 2.7 | 452, 315 | 1.18, 1.01 | 2.01, 1.22 |

Links are fast in the first three columns, so witnesses are used freely; with the capped links, visits sent 34, 36 and 60 MB, and the ring 26, 43 and 104.
With one of four workers at half speed, the ring took 1.67 to 2.37 s instead of 1.21 to 1.48, and visits 0.79 to 0.92 s instead of 0.62 to 0.64.
On 8 workers, an epoch with one crash took 2.2 and 1.5 s, and with two 2.3 and 1.7 s (worse of two runs), so both lose about the second that the detection takes.

## Tests

`tests/simulation/visit_checker.cc` checks trainers, windows, losses and the ledger from the workers' events, the inventories and the cuts. Seeds from 300,000 train only plays, on up to 40 workers,
and three of four aim their faults at item epochs. `tests/support/visit_trace.py` does the same for real processes, from `trace_file` with the suffix `.visits`:

| Field | Meaning |
|---|---|
| `time`, `pid`, `job_id`, `run`, `generation`, `pass` | As in [the other trace](fault-tolerance-design.md#traces) |
| `grid_size`, `part_count`, `column`, `part`, `position` | A state that the worker stores, or the input of a visit that it starts |
| `end_position`, `audit_end_position` | Only for a visit: the end of what it trains, and of what it computes |

Of the seeds 300,000 to 309,999, 6,024 had a cut in the middle of an item epoch, and 2,804 lost a visit. Three met a refusal of the gate that the checks did not yet expect, and one the fault below.
The checks were wrong twice: they kept lost visits in a worker's window, and forgot a failure whose repair preceded its cut.

**A partly cut-off leader** evicted all workers that it did not reach, which is one failure. In seed 309,873 they and a crashed worker were all holders of a column, so it started again.

| Option | Result |
|---|---|
| Each owner asks the evicted workers for later states before its inventory | Passed 40 seeds of the scripted fault, but 15 of about 3,000 random jobs hung. Removed |
| A worker without a lease hands its states over | Not built: it races with the eviction |
| Wait whenever more than two participants are missing | Not built: the first two are evicted before the third is missed, and the loss of a rack would wait |
| **Drop at most one worker that answers other meta nodes** | Chosen. The probes existed, and the leader already resigned after 5 s without two such workers. The wait ends after 10 s per term |

It costs about 6 s in place of one, and saves rebuilding their replicas. The scripted fault fails in its first seed without the rule, and passed 80 with it. Seed 309,873 had stopped reaching the fault by then.
It relies on probes: workers that no meta node reaches count as separate failures.
