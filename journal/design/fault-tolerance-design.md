# Design of fault tolerance

The mechanisms, measured costs and tests behind [the promises](../../docs/promises.md).

## How they are kept

### P1: jobs

The leader acknowledges a job after etcd has written it to three disks. One transaction ends it. A
repeated `--request-id` returns the first job, so after exit code 3, submit again with the same id.

A job fails, with the reason, at its `--deadline`, after 5 minutes without a worker, after 100 attempts,
or after four attempts that each made no progress for 10 minutes or ended with replicas that disagree.

A worker that cannot do its part counts as crashed for the rest of the job: after an I/O error or a missing file,
when a read of the input has made no progress for 30 s, or when the job does not fit into its memory and most workers have more.
The third such worker, or the last worker, fails the job with its error.

**Limit.** Nothing ends while there is no leader, which needs three running meta nodes. Once three or
more have stopped, as in a power cut, the cluster resumes only when **all five** are back, with at least
three intact disks. With one still missing it stays unavailable and logs why, because that node may
hold the only copy of a write. [Forced recovery](../../docs/troubleshooting.md#forced-recovery) continues without it.

### P2: versions

A version commits when each shard is fsynced on three nodes. One transaction then takes its number,
writes its manifest and ends the job. The leader confirms its term with etcd before every reply. Readers
verify each shard's digest, and an export appears by a rename. See [storage](storage-design.md).

**Limit.** If all three copies of a shard are lost before the repair, reading that version is an error.
Since release 0.6.0 it is first [restored from its publication](version-restoration.md), and no forced recovery [reuses a number](catalog-lifecycle.md).

### P3: every block once

Each segment of the ring has one owner in each generation of the placement, and workers reject packets
of older generations. Before an epoch commits, the coordinator checks that each stripe trained each
column once, that the ratings add up and that the replicas' digests agree. `dsgd job ledger JOB --json`
prints that record, with the owner of every sub-epoch. In an item epoch with visits the record is by column, and names the trainer of every [visit](visits.md).

**Limit.** An epoch that fails the check is not committed, and the job restarts from its checkpoint. With
`--replicas 1` there is no second digest to compare. The ledgers of the last 100 jobs are kept.

### P4: two failures

Two standbys recompute each segment, and its owner starts no sub-epoch before they have finished
the previous one. So a promoted standby is at most one sub-epoch behind ([the rules](ring-design.md#replication)).
`max_sub_epochs_repeated` counts what it lacked when the old owner reported its last block. New standbys are built while
training continues. A meta node that returns [catches up before it votes](metadata-design.md#catching-up-before-voting).
Such an item epoch has no computing standbys. There, two failures repeat [at most d blocks in total](visits.md).
A failure during ingest, or before the first standbys have their ratings, [costs that worker's part](ingest-design.md#lost-workers).

If no replica of a segment is reachable, the job keeps its epochs and waits, and `waiting_reason` names the
workers and the timeout. That is as long as a restart would take to regain the same epoch, and at least 90 s if it
would discard one. The wait ends at once if those workers have restarted, and after 10 s if their hosts refuse
connections.

**Limit.** If every replica of a segment is lost (three neighbours, a power cut, or one worker with
`--replicas 1`), the job resumes from its last checkpoint, taken every 5 minutes, or from the start if there is none.
It takes its ratings from the [workers' disks](../../docs/operations.md#stored-segments). Only if a segment is on none of them does it
ingest again, and then it fails if a file's name, size or time, or any row, has changed.
`max_sub_epochs_repeated` reports the work that was repeated. The bits are the same.

### P5: minorities

Every write and every reply of a leader is a transaction that compares its term, so without a majority it
does neither. A worker stops training 3 s after its last answered heartbeat. A heartbeat counts only if it
echoes the leader's reply, so a link that fails in one direction counts as failed.

| Partial partition | Result |
|---|---|
| Two workers reach the leader but not each other | In training, a third worker [forwards their messages](../bugs/training/excluded-peer-loses-replica.md). In ingest, without such a worker, or at a worker's third broken link, one is left out of the job for 10 s, doubling to 5 minutes. Each attempt finds this out anew, in about 1.5 s |
| A worker reaches other workers but not the leader | It counts as dead, unless it has [relays](../../docs/architecture.md#processes) |
| The leader reaches etcd but loses most workers | During a job it resigns after about 3.5 s, and another meta node leads |

**Limit.** A leader that reached no worker at any time in its term does not resign, and the job fails
after 5 minutes.

### P6: the same bits

The [model](../../docs/model.md) is defined by one serial order of updates, and placement, threads and recovery only
schedule it. Messages and files carry checksums, so a flipped byte is sent or copied again.

**Limit.** `--grid-size` is one of the options. A different release may give different bits.

### P7: only factors move

Ratings cross the network at ingest, and when a replica is built. `dsgd_sent_bytes_total` on each worker's
`/metrics` separates the channels `training`, `repair` and `ingest`.

## What a failure costs

Measured on a local cluster of 8 workers with one thread each, on a 32-core AMD EPYC that was shared (load
average 10 to 55; 55 to 210 for `overload`, on release 0.1.0). Every job gave the clean job's digest.

    bench/fault_stalls.py stalls --ratings 5000000 --epochs 12

| Longest time without a finished block in a segment, 5 trials on 4 CPUs | Median | Worst | Target |
|---|---|---|---|
| No fault | 0.09 s | 0.11 s | |
| A worker is killed | 1.07 s | 1.13 s | 2 s |
| A worker is paused | 1.07 s | 1.11 s | 2 s |
| Two adjacent workers are killed | 1.05 s | 1.10 s | |
| The leader is killed | 1.05 s | 1.08 s | 3 s |
| The leader is paused | 1.07 s | 1.17 s | 3 s |
| The leader and a worker are killed | 2.27 s | 2.52 s | |

    bench/fault_stalls.py overload --ratings 500000 --epochs 10 --trials 3 --busy-processes N

| The whole cluster shares 2 CPUs with | Evictions per job, median (worst) | Jobs with a change of leader | Restarts |
|---|---|---|---|
| 16 busy processes | 0 (0) | 0 of 3 | 0 |
| 64 busy processes | 0 (1) | 1 of 3 | 0 |

A slow disk pauses training at each checkpoint for up to 16 batches of 0.5 s, and longer on a worker near its memory
limit. A stalled disk can delay a commit until its node is [faulty](storage-design.md#copies), which takes 15 s or more.

A node is dead at a heartbeat age of 1 s. That timeout grows to 1.5 s while many workers are late at once, and
up to 6.2 s after many were late and then answered, as on an overloaded host. A new leader starts that timeout
for the missing nodes only when no more are arriving. A large job [waits longer](late-repairs.md) before it replaces a silent worker.
The [journal](failure-detection.md) has the alternatives.

## Slow workers

**Unequal machines.** Each ingest gives a worker stripes in proportion to its speed. That follows its threads, CPU
affinity, cgroup quota and processor model, and how fast it trained in earlier jobs. From 16 workers, a few very slow
ones get no segment. From 100, between 1% and 5% are spares, and a spare takes over a lost worker's whole position. A
job that does not fit into memory that way starts again with equal segments on all workers
([journal](unequal-segments.md)).

**Stragglers.** The coordinator measures each worker's seconds per sub-epoch, with its threads, event loop and links.
It replaces a worker for the rest of the job when the predicted saving exceeds the cost of the move. Without a spare,
that cost includes a fourth replica on the neighbours. In the first 10 s of an attempt the ingest starts again without
the worker. The workers of one host are judged together. No worker is judged during a repair, and no segment loses a replica ([journal](stragglers.md)).

**Workers that come and go.** A worker that counted as dead gets work again after it has answered for 3 s. Each
repetition in a job quadruples that time, up to 5 minutes. It does not apply if the replicas need the worker, or if
many workers timed out at once.

Measured on 8 local workers on 16 cores of a quiet machine, with jobs of 7 to 8 s and no spare:

    bench/fault_stalls.py straggler --ratings 10000000 --epochs 20 --trials 3

| Throughout the job, one worker | Time over the clean job's: median (worst); target 1.5 |
|---|---|
| Runs for 20% of the time | 1.39 (1.50) |
| Is paused for 1.3 s of every 2 s | 1.23 (1.29) |
| Has a link with a quarter of the needed rate | 1.29 (1.33) |
| Has 20 ms of delay each way | 1.26 (1.31) |
| Has 1% of its data delayed by 200 ms | 1.22 (1.23) |
| The same, in nine trials with `--cases stall` | 1.40 (1.52) |

    bench/fault_stalls.py unequal --ratings 40000000 --epochs 3 --workers 4 --threads 2 --trials 3

If half the workers have one thread instead of two, training takes 0.95 times what the total of the threads allows
(median; worst 0.96; target 1.2). It is below 1 because a second thread does not double a worker's speed here.

**Limit.** Segments keep their sizes until the next ingest. A worker that is slower than expected, but not worth
replacing, sets the pace until then.

## Failures of a publication or an import

| Event | Result |
|---|---|
| A worker dies | Other workers take its stripes |
| The leader changes | The new leader starts the transfer again |
| An I/O error, or a worker dies while it creates or commits the directory | The transfer starts again, up to five attempts in all |
| A refused location, or no progress for 10 minutes | The transfer fails. A directory holds one whole model; on S3, parts may remain without `model.json` |
| The version is deleted meanwhile | Its shards stay until the publication has ended |
| A paused worker resumes | It cannot change what a later attempt has published |

## How they are tested

`tests/simulation/` runs the real coordinator and workers on virtual time with seeded faults.
`pytest -n 4 tests/cluster/test_faults*.py` runs real processes and etcd, while two submitters and two
readers use the CLI. Faults are triggered by observed progress.

| File | Faults |
|---|---|
| `test_faults_workers.py` | Two workers killed with their disks: adjacent ones, two of three, and during ingest, repair, commit or export. A paused owner that wakes in the same or the next job. Join, return and drain. All replicas of a segment lost. A disk that refuses writes. Flipped bytes on disks and on a link |
| `test_faults_item_epochs.py` | In an item epoch: two workers killed, a paused one that wakes, the leader with a worker, SIGTERM for all holders of a column |
| `test_faults_input.py` | One worker or all get EIO, a read that hangs, a worker with little memory |
| `test_stored_segments.py` | With the input deleted: all nodes killed, with one disk lost and one damaged; the holders of a segment absent. An input edited between two jobs |
| `test_faults_meta.py` | The leader and a worker killed in each phase. Two meta nodes killed right after an acknowledgement. Returns with old and empty disks. A paused leader. All nodes killed, with four disks lost or one meta node missing |
| `test_faults_partitions.py` | A minority with the leader, one-way partitions, single links, and a leader without workers |

Each scenario ends with the same checks (`tests/support/fault_scenario.py`):

| Promise | Check |
|---|---|
| P1 | Each acknowledged request is exactly one job, and that job committed |
| P2 | Each list of versions is a prefix of the final one. No read misses a version that was reported before it started. A failed export leaves no directory |
| P3 | Each job's ledger is complete, and the traces show one owner per segment and generation |
| P4 | Each job trained in one attempt, and in the traces no standby is ever more than one sub-epoch behind its owner |
| P6 | Each export has the bytes that `dsgd train` writes |

`bench/promise_check.py --seed 1 --duration 120` applies the same checks to random faults, on 11 workers and with
parcels that are large enough to be striped. It takes about 3 minutes.

The partition tests check P5 with direct requests to the minority and with its traces. For P7, one test
checks that an epoch sends less than a byte per rating. Killing a process does not drop unsynced writes;
only the simulation does that. Partitions go through TCP proxies, except between etcd members, where the
minority's members are paused instead.

### Traces

With `trace_file` in its [node.json](../../docs/operations.md#nodejson), a worker appends a line of JSON whenever one of
its replicas finishes blocks or installs a snapshot.

| Field | Meaning |
|---|---|
| `time`, `pid` | Unix time in seconds, and the process |
| `job_id`, `run`, `generation` | The job, its attempt and the placement |
| `segment`, `is_owner`, `standbys` | The replica, and the names of the segment's in-sync standbys |
| `pass`, `previous_steps`, `finished_steps` | The pass and, for each stripe of the segment, its finished sub-epochs before and after these blocks. A standby may be ahead of its owner; if it is promoted, its lines count only what the lag rule allows |
| `computed_steps`, `rotates` | The sub-epochs with that lead, and whether the pass has sub-epochs at all |
