# Handover on SIGTERM, and readiness

**Problem.** In 0.5.0 SIGTERM was a crash. Half of 20 workers hold every copy of some shard in 90% of the draws, so a preemption with 30 s of
notice lost versions. A worker with an empty disk was also ready at once: ten replacements, each after `health --ready`, lost 52 of 60 shards.

## The handover

A worker with a notice sets `is_leaving` in its heartbeats. It is then draining for that session only, so nothing is stored and a restart returns it to
service. Its copies do not count toward a commit. The repair and the placement planner choose the targets, in stages:

1. A first staying copy of each version's shards, newest version first. No other copy starts meanwhile, unless a target has stalled.
2. Second copies of those, newest version first, and first copies of checkpoints. During both stages a job starts no attempt, pass, slot move or segment copy.
3. Third copies, and the segments, which can be recomputed. Those get their second replicas after all have a first, and so on.

The leader lets the worker exit once none of its data has both fewer than three staying copies and a target, and an empty transaction has committed.
The worker has no timeout by default, since it cannot know how long its machine will last.
Ingest slots and stored segments are not handed over, since the input gives them again.

| Option | Why not |
|---|---|
| A full `cluster drain` | The stored state would outlast the process |
| Two staying copies | Release 0.6.0. A restart copied nothing, but one planned exit and two crashes lost a version |
| The newest version's second copies before older versions' first ones | It accepts a certain loss to avoid a possible one |
| Only workers as recipients | The repair already uses meta nodes below three workers, which saves small versions when all workers leave |
| Exit when the lease ends | An election that takes over 3 s would end every handover. The worker gives up only if all meta nodes refuse connections |
| A priority in each target's queue, without stages | Built first. Second copies shared the links with the last first ones, and 4 of 63 blobs were lost in the last row below |
| Exit on the leader's state in memory | Built first. In 1 of 800 seeds a worker left with a checkpoint's second copy while the job's end was still uncommitted |

## Readiness

A new process is ready once no version or checkpoint lacks a copy that has a readable holder and a target that has not stalled, and the job has
[its replicas](../bugs/operations/worker-ready-before-replicas.md). `under_replicated` 0 would not do: one lost version would block every rollout.
Every other node must also have been heard, or have timed out, since the session started. Otherwise a replacement under a new name is ready
before its predecessor's death is known. Meta nodes wait only while they hold shards.

## The cost of a restart

A worker cannot tell a restart from a removal, so it copies all its shards before it exits, and the surplus is deleted after its return.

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

## Tests

`tests/simulation/preemptions.cc` erases the disk of each worker that exits, and counts the copies on the other disks. `handover_test.cc` there has the scripted
preemptions and replacements, `tests/unit/coordinator/handover_order_test.cc` the stages, and `tests/cluster/test_handover.py` the signals.
