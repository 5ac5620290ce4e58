# Handover on SIGTERM, and readiness

**Problem.** In 0.5.0 SIGTERM was a crash. Half of 20 workers hold every copy of some shard in 90% of the draws, so a preemption with 30 s of
notice lost versions. A worker with an empty disk was also ready at once: ten replacements, each after `health --ready`, lost 52 of 60 shards.

## The handover

A worker with a notice sets `is_leaving` in its heartbeats. It is then draining for that session only, so nothing is stored and a restart returns it to
service. Its copies do not count toward a commit. The repair and the placement planner choose the targets, in stages:

1. A first staying copy of each version's shards, newest version first, and then of checkpoints.
2. Second copies of versions, newest first, from nodes that have no first copy to send, and not beside a target's last first ones. During both stages a copy waits for a sender with a free link, no other copy starts, and a job starts no attempt, pass or slot move,
   unless a target has stalled.
3. Third copies, and the segments, which can be recomputed. Those get their second replicas after all have a first, and so on.

The leader lets the worker exit once none of its data has both fewer than three staying copies and a target, and an empty transaction has committed.
The worker has no timeout by default, since it cannot know how long its machine will last. It gives up after 25 s without a leader.
Ingest slots are not handed over, and stored segments only for a suspended job.

| Option | Why not |
|---|---|
| A full `cluster drain` | The stored state would outlast the process |
| Two staying copies | Release 0.6.0. A restart copied nothing, but one planned exit and two crashes lost a version |
| The newest version's second copies before older versions' first ones | It accepts a certain loss to avoid a possible one |
| Only workers as recipients | The repair already uses meta nodes below three workers, which saves small versions when all workers leave |
| Exit when the lease ends | An election that takes over 3 s would end every handover |
| A priority in each target's queue, without stages | Built first. Second copies shared the links with the last first ones, and 4 of 63 blobs were lost in the last row below |
| Exit on the leader's state in memory | Built first. In 1 of 800 seeds a worker left with a checkpoint's second copy while the job's end was still uncommitted |

## Readiness

A new process is ready once no version or checkpoint lacks a copy that has a readable holder and a target that has not stalled, and the job has
[its replicas](../bugs/operations/worker-ready-before-replicas.md). `under_replicated` 0 would not do: one lost version would block every rollout.
Every other node must also have been heard, or have timed out, since the session started. Otherwise a replacement under a new name is ready
before its predecessor's death is known. Meta nodes wait only while they hold shards.

## The cost of a restart

A worker cannot tell a restart from a removal, so it copies all its shards before it exits, and its old copies are deleted as surplus after its return.
With six workers on loopback and 73 to 98 MB each, on four CPUs of a loaded machine, three exits took 0.27 to 0.46 s, against 0.24 to 0.29 s in 0.6.0. By calculation, each 6.6 GB version of the
largest jobs adds 44 s at 150 MB/s if the worker sent all of it; the two other holders send two thirds. During a job, with links of 4 Mbit/s, a worker was ready 110 s after its restart.

## Half of 64 workers

`LargeHandoverTest` simulates two versions of 137 GB in 2,112 shards each, with links of 150 MB/s. The first schedules were measured with unlimited downlinks; three figures are three seeds.

| Schedule | The newest version's shards with one staying copy after 30 s |
|---|---|
| No second copy before the last first one | 704, 737, 962 |
| Second copies between nodes without first ones | 340, 458, 438 |
| The same, with 256 MiB instead of 128 in flight per target (another draw of workers) | 97, and none after 45 s; 271 in Clang's build, whose random draws differ |
| 256 MiB, and second copies beside a target's last first ones | 96, 137, 163 |
| 512 MiB | 59, 420, 196, and first copies end later |

A target's replications queued behind the few holders of a run of leaving workers. So the leader now bounds what each sender has in flight, as it does for a target. A target skips the copies whose senders are busy,
and a sender that becomes free goes to the most urgent copy that waits for it. It prefers leaving senders, and among those the one with the fewest first copies. One target counts for at most half of a sender's link, so a stalled one blocks no other.

With downlinks of 150 MB/s too, the earlier schedule was much worse than recorded above, and lost shards. Twelve seeds each:

| Schedule | Last first copy | Shards without a staying copy after 30 s | The newest version's with one |
|---|---|---|---|
| The earlier one | 29 to 44 s | 0 to 91 | 430 to 941 |
| With the least loaded source for each copy | 19 to 45 s | 0 to 27 | 102 to 860 |
| With a bound per sender, 4 shards in flight | 20 to 34 s | 0 to 15 | 0 to 478 |
| 3 shards | 19 to 31 s | 0 to 2 | 3 to 432 |
| **2 shards (64 MiB, and at least two copies)** | 19 to 25 s | 0 | 0 to 44; 0 to 21 in twelve other draws |
| 3 shards, and no older version's second copy while the newest waits | 20 to 30 s | 0 | 4 to 439 |
| 3 shards, and second copies beside the last first ones | 20 to 31 s | 0 to 2 | 2 to 419 |

The simulated link rounds in favour of two streams, by about 8%. On links that are 7% slower, two shards still left only 1 to 145. If every disk operation takes 60 ms, two left 20 to 424 and three 25 to 728, against 513 to 989 before.
Real links were not measured.

Up to 1% remain after 30 s, and none after 40. A linear program over the uplinks of 200 draws always finds a complete schedule, but a long run of leaving workers needs 28.7 s of the 30, and it lets
first copies end that late too. Finishing those early is worth more.

## Measurements

These are of release 0.6.0, which made two copies within 25 s.

`bench/handover.py`: three workers hand a version of 593 MB (2.0M rows of rank 128, 295 bytes each) to three others, twice. TLS on loopback, one disk,
six CPUs of a shared AMD EPYC machine with a load of about 65 on 32. Three runs each, from the signal to the last exit.

| Link | Seconds | MB/s per worker | In 25 s |
|---|---|---|---|
| Unlimited | 1.4, 1.6, 3.0 | 283, 256, 133 | 3.3 to 7.1 GB, extrapolated |
| 150 MB/s | 3.1, 3.1, 3.2 | 129, 126, 123 | 3.1 GB, extrapolated |
| 12 MB/s | 25, the timeout | 8 to 9, in whole blobs | Every blob has one copy, and 1 to 8 of 63 have two |

Calculated from that, per version and leaving worker, in GB. Three consecutive workers hold a segment's shards, so the worst case is a run of five.

| Model, workers | Stored | First copies: a quarter leaves, half, worst case | Both copies: a quarter, half, worst case |
|---|---|---|---|
| 460M rows, 40 | 10.2 | 0.2, 0.8, 3.4 | 2.3, 4.2, 6.8 |
| 850M rows, 128 | 5.9 | 0.1, 0.5, 2.0 | 1.3, 2.4, 3.9 |

So at 150 MB/s the newest version of the larger job keeps a copy, and that of the smaller one does except in the worst case. Older versions get what time is left,
and otherwise [need their publications](version-restoration.md). A segment of these jobs has several GB and is not copied in time, so a job whose three
replicas all leave resumes from a checkpoint, or from its input. Shards that keep one copy are repaired after the exit.

### Half of 64 machines

Commit ded38b3d, one run, with two versions of 464M rows on disks that were 80% full, right after a night in which a worker had crashed. 32 workers got SIGTERM, and SIGKILL 30 s later; 31 stayed. We then counted the files on those.

| Version | Shards with 0, 1, 2 and 3 copies on the staying workers before | After |
|---|---|---|
| Newest | 432, 543, 802, 271 | 0, **7**, 1,770, 271 |
| Older | 414, 586, 781, 267 | 0, 272, 1,434, 342 |

Nothing was lost, and the status reported 0 tolerated failures. The goal of two copies for every shard of the newest version was missed by 0.3%, as the simulation had predicted.

## Tests

`tests/simulation/preemptions.cc` erases the disk of each worker that exits, and counts the copies on the other disks. `handover_test.cc` there has the scripted
preemptions and replacements, `tests/unit/coordinator/handover_order_test.cc` the stages, and `tests/cluster/test_handover.py` the signals.
