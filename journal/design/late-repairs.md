# What crashes, stalls and slow hosts cost a night

## Problem

A night with two crashes and a pause of 30 s may take 20% more. At the target a worker holds three segments, each with 2 GB of rows and up to 2 GB of other data, and a link carries 150 to 400 MB/s.

| Step after a failure | GB | Seconds, calculated | Who waited |
|---|---|---|---|
| A spare copies three segments | Up to 12 on one link | 30 to 80 | The first pass, if it had not started |
| It receives their snapshots: the **join** | 6 on one link | 15 to 40 | Every worker, at the next barrier |
| The lost shards of two versions are copied | 13 from four links | 8 to 22 | Every worker that needs those four |
| The commit makes the missing third copies | 6 from four links | 4 to 10 | The commit |
| A slot of ingest is rebuilt without its cache | 16 to 27 on one link | 55 to 100, measured | Every worker |

So a repair outlasts the training of a night. Two runs on separate machines had no injected fault, and still paid these costs. On 8, a stall of 1.4 s moved a slot, and all 28 days were read again for 55 s.
On 128, the replacement of a worker that cost 16% stalled an epoch for about 80 s.

## Changes

`src/coordinator/run/repair_costs.h` estimates J, the time of a join, from the rows and from the median of the rates that the workers have reached in the attempt. For a small job J is milliseconds, and nothing changes.

| Change | Reason |
|---|---|
| **A silent worker keeps its work for half of what its loss would cost**, up to 90 s. Its silences in a job add up, and a refused connection ends the wait | A stall costs its own length, and a silent crash at most half as much again. The loss is J/4 in training. In ingest it is the attempt's age plus the reading of the worker's cached pairs |
| (Removed, [below](#repairs-start-at-once)) **A segment with two replicas gets no third while less than 8 J of training remains.** They must be in different racks and hosts if possible, and not leaving | The commit then ends the failure, within about three times the time of a repair. A join that does start costs at most an eighth of the remaining training |
| A member that dies during the first copies counts as a failure, so the first pass starts without its replacement | Before, it waited for the copies of three segments |
| The first standbys are confirmed after a 32nd of the attempt's age, not an 8th | Until then, the loss of their owner repeats its ingest |
| The commit copies only the shards that lack a writer, each once its replicas have written it | One segment with two replicas had made the leader order copies of every shard that was still being written |
| During a job, two large shards of versions per lost node are in flight, unless they are last copies | Four holders had served every other node at once |
| A straggler is replaced only after it has cost J | The estimate had been a tenth of the ingest, which is under 1 s for stored segments |
| Workers that are too slow for a segment stay in ingest, as spares | Left out, they took their cached partitions with them. They also replace the fastest workers as the required spares |

## Measurements

`bench/faulty_night.py --job-options "--audit-fraction 0.03 --initialization perturbed"` runs a night of 40M events on 12 local workers and 3 spares, with links of 4 MB/s. Each figure is one run, on four CPUs of a machine
with a load average of 30 to 290, which moved a clean night between 22 and 33 s. Every run gave the clean night's digest.

| Faults, and the night's time over a clean one's | Before | After |
|---|---|---|
| A crash in a user epoch | 1.63, with half the events on links of 1 MB/s | 1.30 |
| A crash in an item epoch, in the ranking, in the commit | | 1.37, 1.42, 1.58 |
| A pause of a fifth of the night in an item epoch | | 1.15 |
| Two crashes and that pause, in three epochs: 9 of 12 segments lose a replica | | 1.42, 1.56 |
| A crash in the rounds of ingest, in the copies | | 2.03, 2.31 |
| The pause in the rounds, in the copies | | 2.29, 1.68 |

After a failure in training, most of the cost is the commit, which takes 4 to 6 s instead of 0.2. It is bound by its sources' links. With three faults it took 9.4 s before it copied only the shards that lack a writer, and 5.3 s after.
The other changes were not measured alone. The one run of the old code with three faults (2.93) also lost a slot without a fault, so it is no baseline.

**The first limit, 4 J, was too low.** A night of six epochs with default options and those three faults then admitted two rounds of joins of 6 to 7 s each, and took 1.68 times as long. The failures themselves had lengthened the
epochs from which the remaining time is estimated. With 8 J it admitted none and took 1.32 times as long, of which the commit was 0.18. Its item epochs were then visits, and before in the ring.

The model is harsher than the target in two ways. A segment's shards take 3.3 s of a link, which is 15% of its night and 3 to 7% at the target, since the sampled users' rows do not shrink with the job. And the detection's second
is 4% of its night. **The target was not measured with faults.** Calculated, two crashes and a pause in training cost 3 s of detection, 2 to 5 s of waiting for the paused worker and 4 to 10 s in the commit: 5 to 10% of 180 s.

**A crash misses the aim if it comes before its segment's first copy**, which is about 40% of a night. A pause of 30 s there costs 17% at the target, whose timeout exceeds it. The model's does not, since the rate of reading is a constant.

## Not built

| Option | Why not |
|---|---|
| Joiners that no barrier waits for, and that replay earlier passes | At the target they would still be in sync only after the night |
| Third copies of the final shards during the comparison, when they are written | 3 to 5 s earlier. Their digests are reported only with the last pass |
| A longer timeout of the session instead of the job's wait | It would also delay the repair of versions, the detection of broken links and the resignation of a leader |

## Repairs start at once

The deferral [broke P4](../bugs/training/deferred-repair-loses-epochs.md), so it is gone. The copy of the ratings never delayed a pass. The join now delays as few as it can:

| Rule | Reason |
|---|---|
| A joiner is [a late replica](late-replicas.md): a user epoch and the short passes after it end without it | Its input is retained already, and it catches up during the next item epoch. Before, any new member made every pass wait for all replicas |
| An item epoch ends without a joiner, once its worker holds the finished columns of its segment and no earlier pass is uncommitted | The worker keeps them, a small part of the rows, until the snapshot arrives. The joiner is then late in the next user epoch |
| The step that starts the commit removes the joiners | The commit's copies leave from two replicas for many workers, and a snapshot has one link. A joiner that has missed a committed pass could not catch up |
| In a job with visits, the workers that take a fourth replica are not neighbours | The nearest ones were the three replicas of one segment, which then delayed every user epoch by a third |
| Such a fourth replica stays if a worker returns or is added, unless the move improves the spread. That worker takes the next repair | Moving it back was a second round of joins, and it aborted those in progress |

**What still waits** is the end of the next item epoch, or of a pass in the ring. A new replica computes no faster than the others, so it can only gain on them while they wait or run visits without it.
A join that starts in a user epoch costs J minus one item epoch, one that starts in an item epoch less by the rest of that, and one in the last epoch nothing but the commit's copies. In the ring it costs up to J.

**The aim of 20% is missed.** Each row is one run of a night with faults, over a clean one. All had the clean night's digest.

| Night | Deferred | At once; item epochs wait, and a returning worker gets its replicas back | All rules |
|---|---|---|---|
| `bench/faulty_night.py --spares 0 --job-options "--epochs 5" kill@pass-1,kill@pass-3,pause@pass-2`, at a load average of 100 to 200 | 1.36 | 2.22 | 2.21 |
| 47M users on 8 machines: a restart in ingest, a crash and a pause | | 1.70 | |
| 750M users on 128 machines, with three faults | | 2.17 | |

On 128 machines, the returning worker's joins made an item epoch of 19 s last 56, and 34 s of that followed the last repair. The rules for item epochs and returning workers are for such waits, and the simulator's tests show them working, but they gained nothing in the local model.
There one repair takes about as long as all training, and the two item epochs that overlapped repairs took 14.3 and 7.6 s instead of 1.5. Whether they waited for joiners or for links that the copies had saturated was not measured.
Copies yield to training only between the same two workers. A segment with one replica is not served before the others.

| Option | Why not |
|---|---|
| No barrier waits, and the input of several epochs is retained | At the target the joiner would catch up only after the night, so the failure would again count until the commit |
| Snapshots start only in user epochs | It ends the repair later, and an item epoch that ends early saves more |
| Stripes join one at a time, and follow the passes from then on | It would end the wait and the copy of the rows, but the engine has no partial segments |

## Slow hosts

On 128 machines, a user epoch took 18 s on the median worker and 28 to 33 s on the last, since about ten hosts lost half their CPU time to other tenants. All three replicas solve every user, so no other worker can take
a slow one's part. The aim of 1.25 times with a quarter of the workers at half speed is **still missed within a job**; only later jobs give such hosts smaller segments or none.

| Option | Why not |
|---|---|
| The next pass starts when two replicas of each segment have finished | Built later, with one replica: see [late replicas](late-replicas.md) |
| Drop the slow replica and let the commit make its copy | It saves 10 s per user epoch for 4 to 10 s once, but it spends one of the two tolerated failures |

We checked that jobs with waves and visits still teach the speeds. Of 8 local workers on four shared CPUs, two were stopped for half of the time, which made them about 1.3 times as busy as the others. Their factors were 0.96, 0.84 and 0.87 after three jobs of 12 to 17 s
of training, and the others' 0.97 to 1.07. A job of that length weighs only half, and visits bypass a slow worker, so the factors understate the difference.

## Tests

`RepairCost.*` in the simulator. Seeds from 600,000 on report slow links to the coordinator, so that small jobs wait and defer as large ones do.
