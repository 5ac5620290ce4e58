# Where the time of the largest night goes

**Questions.** No job has run at the target's size: 750M users, 100M items and 126B events on 128 machines of 8 cores. One machine cannot hold it, and its links and disks cost nothing.

1. Does a worker's share fit 32 GB of memory and 24 GB of disk, and which phases fill its cores, link or disk? Eight machines with a sixteenth of the log answer that, except for the items.
2. With all 100M items and 128 machines, how long is each phase, how long is its tail, and do visits beat the ring? Only the full size answers that.

**Method.** Virtual machines of 8 AMD EPYC cores on shared hosts, and one meta node. Workers generate the log, so no storage is read. `bench/sample_machine.py` runs beside each worker, and
`bench/phase_table.py` makes the tables and defines their columns. **Each figure is one run.** Machines differ by up to 2x, and their traffic passes through tunnels on their own cores.

| Resource, measured on 8 machines | |
|---|---|
| One TCP connection; four to one peer; one to each of seven peers | 90 to 190 MB/s; 130 to 290; 240 to 520 |
| A byte through the tunnels | 8 core-ns, so 400 MB/s take 3.5 of the 8 cores |
| Direct writes to the disk | 2.3 to 4.3 GB/s |
| The first touch of memory | About 3 core-seconds per GB |

**The limit** of a phase is the larger of two times, for the bytes and the arithmetic that the design needs on the mean worker: its link at 400 MB/s, and its 8 cores with 8 ns per byte plus the kernels' goal of 12 ns per pair
(15 ns to generate an event, 25 to merge and sort a pair).

## The first runs (commit 48959be4)

The failure timeout was raised from 1 s to 6 s in this build, because a false timeout had spoiled a smaller run (below). **The cold job on the event log did not finish**: after 546 s, two workers were killed for lack of memory in `MoveUsers`, and ingest
started again. The rows marked † are therefore from `synthetic:ratings=46000000000`, with 742M users, 110M items and integer ids, which committed two epochs in 192 s.

Seconds are from the phase's start until 50%, 90% and all of the workers had done their part. Shares are percent of all cores until the 90%. Network is the worker's system time and the tunnels; Link is idle with bytes in a send queue.

| Phase | Limit | 50% | 90% | Last | Compute | Network | Steal | Link | Disk | Wait | GB received | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Read and shuffle 126B events | 18 | 350 | 387 | 452 | 16 | 19 | 13 | 45 | 0 | 7 | 55.7 | Waiting for slow relays |
| Merge | 1.3 | 11.8 | 15.2 | 23.9 | 60 | 7 | 4 | 0 | 0 | 29 | 0 | A slower machine: 9 s of steal |
| Exchange item ids | 0.5 | 5.1 | 6.5 | 9.6 | 37 | 13 | 7 | 13 | 0 | 30 | 0.4 | The same machine |
| Move users | 0 | 3.1 | 7.5 | Over 55 | 19 | 24 | 7 | 32 | 0 | 18 | Up to 12 | More work, then a fault |
| List and route items † | 1.1 | 1.7 | 3.1 | 9.8 | 44 | 13 | 9 | 23 | 0 | 12 | 0.5 | The same machine, at three barriers |
| Build stripes † | 1.2 | 2.0 | 2.7 | 4.0 | 61 | 1 | 3 | 0 | 0 | 35 | 0 | A slower machine |
| Copies to standbys † | 6.5 | 11.4 | 20.2 | 33.7 | 3 | 19 | 11 | 37 | 0 | 30 | 2.6 | Waiting for one slow sender |
| Initialization † | 0.5 | 1.4 | 1.8 | 3.6 | 32 | 10 | 6 | 0 | 20 | 31 | 0 | A slower machine |
| Item epoch with visits † | 8.0 | 42.5 | 43.5 | 43.8 | 17 | 11 | 15 | 30 | 0 | 27 | 3.2 | All end together; even the slowest hosts idle for 11 s |
| User epoch † | 4.4 | 18.0 | 21.7 | 32.6 | 37 | 15 | 11 | 22 | 0 | 16 | 1.8 | Slower machines: up to 13 s of steal |
| Commit † | 2.4 | 2.7 | 7.8 | 30.9 | 4 | 2 | 3 | 0 | 35 | 56 | 0.2 | One disk of 190 MB/s |

The limit of the read assumes 7 bytes per event, which is a user's id once a day and an item's index. A night of three epochs has a limit of about 32 s, and these phases add up to about 260 s.

- **Item epochs in the ring took 133 s**, during which a worker with slow links was replaced. The second user epoch took 27.5 s.
- **About ten of the 128 machines were slow throughout**: the hypervisor took half of their time whenever they used the network. They ended nearly every phase.
- **Wrong guesses.** We had expected links of 150 MB/s to bound the item epoch; its window did, at 88 MB/s. Relays from 80 workers on were meant to save connections, and doubled the bytes of ingest.
  The kill came from [segments that depended on the predicted grid](../design/unequal-segments.md#proportions-that-do-not-depend-on-the-grid).

### A sixteenth on 8 machines

`synthetic:users=47000000,items=6250000`: a worker has the target's users and pairs. The cold job took 189 s: 99 to read (27 GB per worker), 14 for the other rounds, 19 for the copies, 51 for six epochs and 6 to commit.

The next night showed a cascade without any injected fault, and took 151 s. A worker's event loop waited for over a second behind page faults, and the leader declared it dead. Another worker took its slot, so all read the 28 days again.
That worker exceeded its memory limit and was killed. Stored segments then filled the disks and evicted the cache of partitions, so the third night also read everything, in 158 s. All three committed.

## After the first changes

**Question.** Does the event log now commit at the full size with default options, where does a night's time go, and what do two crashes and a pause of 30 s add? Visits in parts were only modelled at that size.

The cold job now commits: **in 367 s** (commit e84ff943), and **in 582 s** on other machines with much more steal (840c6aa0). Both had 749M users, 107M items, 50.7B pairs, five epochs, validation, 16 groups and at most 18.6 GB per worker.
The table is the first; the last column of figures is the second's. The limit of the cold job is 75 s.

| Phase | Limit | 50% | 90% | Last | Compute | Network | Steal | Link | Disk | Wait | GB received | Second run | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Read and shuffle | 18 | 109 | 111 | 128 | 34 | 20 | 10 | 32 | 0 | 4 | 17.0 | 201 | A slower machine: 45 s of steal |
| Merge | 1.3 | 6.1 | 7.7 | 11.2 | 67 | 3 | 3 | 0 | 0 | 27 | 0 | 18.4 | A slower machine |
| Exchange item ids | 0.5 | 1.5 | 2.2 | 3.5 | 42 | 15 | 8 | 23 | 0 | 12 | 0.2 | 7.0 | A slower machine |
| Move users | 0 | 0.9 | 2.1 | 3.3 | 6 | 8 | 6 | 23 | 0 | 56 | 0.1 | 5.4 | More users to send |
| List items | 0.6 | 2.8 | 4.9 | 8.0 | 29 | 7 | 5 | 1 | 0 | 58 | 0.1 | 10.4 | More work: the items of moved users |
| Build stripes | 1.2 | 2.5 | 3.6 | 6.4 | 46 | 5 | 3 | 0 | 0 | 46 | 0 | 8.7 | A slower machine |
| Copies to standbys | 8.1 | 13.0 | 20.1 | 27.3 | 5 | 19 | 11 | 42 | 0 | 23 | 3.3 | 39.2 | A slower machine: 14 s of steal |
| Initialization | 0.5 | 2.1 | 2.6 | 5.9 | 13 | 51 | 5 | 0 | 16 | 15 | 0 | 9.3 | A slower machine |
| User epoch 1 | 8.4 | 16.4 | 20.7 | 33.8 | 26 | 18 | 12 | 35 | 0 | 9 | 3.4 | 47.3 | A slower machine: 18 s of steal |
| Item epoch 2 | 8.4 | 28.0 | 28.7 | 28.8 | 21 | 15 | 14 | 35 | 0 | 15 | 3.4 | 62.4 | All end together, behind slow links |
| User epoch 3 | 8.4 | 15.7 | 18.9 | 30.2 | 28 | 22 | 9 | 32 | 0 | 9 | 3.4 | 52.2 | The same machine |
| Item epoch 4 | 10.3 | 27.1 | 27.7 | 27.9 | 22 | 18 | 12 | 36 | 0 | 12 | 4.1 | 55.9 | All end together |
| User epoch 5, with a checkpoint | 5.8 | 16.5 | 20.2 | 28.9 | 28 | 20 | 8 | 27 | 6 | 11 | 4.0 | 35.3 | A slower machine |
| Ranking | 0.1 | 2.1 | 2.5 | 3.2 | 11 | 15 | 7 | 26 | 4 | 37 | 0.3 | 3.9 | Broadcasts from the leader |
| Commit | 2.7 | 6.3 | 8.3 | 13.3 | 5 | 5 | 3 | 7 | 57 | 24 | 0.3 | 15.3 | Slower disks |

NDCG@10 was .0089 in both, and .0056 to .0117 by market. In 4 and 5 of the 16 markets it was below that of the market's recent chart. Both jobs chose a trend exponent of 0.

**No night finished at this size.** Both were stopped when their ingest had taken over 195 s, to save machine time.

| Run | Read, s | Cause |
|---|---|---|
| First | 168 | A checkpoint had filled 19 disks and evicted their caches, so all 28 days were read. [Fixed](../design/night-disk.md), and all 126 snapshots survived in the second run |
| Second | 160 | The speeds learned in the cold job reordered the ring, so nearly every worker sent its 4.7 GB snapshot to another. By design that happens once after a job without a cache. It cost 0.6 of a night's training, where `kMoveCost` assumes 0.3 |

From the first run's phases, a night whose caches stay in place takes about 250 s, and about 190 s with the three epochs of `--initialization previous`. Its limit is 58 s with five epochs.

**What stands in the way.**

1. **The slowest machines.** Outside the item epochs, the last worker takes twice as long as the median, which is about 90 s of such a night. All three replicas solve every user, so a slow one cannot give its work away.
   Whether the learned speeds remove that tail is unmeasured.
2. **Bytes.** Every worker receives nearly all item rows in each user epoch, and a third of them at thrice the width in each item epoch: 17 GB in five epochs, and 3.3 GB of copies. The median worker received 120 to 210 MB/s.
3. **The cache follows the ring's order.** A new plan of speeds, or one lost disk, costs more than the whole target.

## 25B pairs, and steady nights

**Questions.** How long do 25B pairs take on 40 machines, where release 0.5.0 took 887 s? What does a night cost once the plan of speeds has settled, and with faults? An eighth of the log on 16 machines answers the second.

Commit 840c6aa0, one run each. The 40 machines included processors without AVX-512, and are not those of the run of 0.5.0.

| Job | Total, s | Ingest | Five epochs and ranking | Commit | NDCG@10 |
|---|---|---|---|---|---|
| `synthetic:ratings=25000000000,seed=83`, cold, 40 machines | 244 | 93 | 128 | 23 | .0626; 0.5.0 had .061 |
| `synthetic:users=80000000`, first night, 16 machines | 158 | 92 | 53 | 13 | .0123 |
| Second night | 103 | 32 | 59 | 12 | .0117 |
| Third night | 114 | 36 | 70 | 8 | .0127 |
| The third again, with two workers killed and one paused for 30 s | 117 | 39 | 71 | 6 | The same digest |

The faults came 5, 18 and 38 s after the first pass, so none hit ingest, where they [cost far more](../design/late-repairs.md). The repeated night also had all 28 days in its cache.
Its 2% are within the difference between the two nights without faults.

## Release 0.6.0 at a worker's full share

**Questions.** With the target's users per worker, do the caches now stay in place after the cold job, on disks of 24 GB? What does a night cost if one of its two crashes falls into ingest?
Eight workers need 150 GB of memory, which one machine lacks. The remaining machine time allows one run of a sixteenth, and none of the full size.

Commit ddb43c51, `synthetic:users=47000000,items=6250000,seed=211` with 16 groups and default options, on 8 machines of 8 cores, one run. The four jobs took 13 core-hours.

| Job | Total, s | Ingest | Five epochs and ranking | Commit | Days reused | NDCG@10 | Peak memory, GB |
|---|---|---|---|---|---|---|---|
| Cold | 192 | 112 | 66 | 14 | 0 | .0126 | 13.6 |
| Second night | 144 | 46 | 84 | 14 | 27 | .0131 | 15.2 |
| Third night | 124 | 39 | 77 | 8 | 27 | .0136 | 15.2 |
| The third again, with a crash in ingest, one in training and a pause of 30 s | 244 | 141 | 90 | 13 | 0 | The same digest | 21.2 |

The caches stayed in place: a worker received 0.55 GB in each night's read, against 14.8 GB in the cold job's. The third night follows, with the limits as defined above, for 410M pairs per worker and three replicas of each user.

| Phase | Limit | 50% | 90% | Last | Compute | Network | Steal | Link | Disk | Wait | GB received | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Read and shuffle | 1.4 | 5.4 | 6.6 | 7.2 | 22 | 18 | 13 | 13 | 2 | 32 | 0.56 | A slower machine: 2.6 s of steal |
| Merge | 1.3 | 4.6 | 6.3 | 6.9 | 60 | 9 | 6 | 1 | 0 | 24 | 0 | The same machine |
| List items | 0.6 | 0.8 | 1.4 | 1.8 | 49 | 5 | 6 | 1 | 1 | 39 | 0 | A slower machine |
| Build stripes | 1.2 | 3.1 | 3.4 | 3.5 | 69 | 4 | 5 | 0 | 0 | 22 | 0 | No tail |
| Copies to standbys | 8.2 | 13.2 | 15.1 | 15.5 | 8 | 31 | 11 | 40 | 0 | 10 | 3.27 | A slower machine: 4 s of steal |
| User epoch 1 | 2.0 | 9.1 | 13.3 | 13.8 | 65 | 5 | 4 | 0 | 3 | 22 | 0.17 | One machine computed for 1.6 times as long |
| Item epoch 2 | 1.0 | 10.8 | 11.1 | 11.1 | 58 | 11 | 8 | 10 | 0 | 14 | 0.39 | All end together |
| User epoch 3 | 2.0 | 9.1 | 11.9 | 14.3 | 72 | 4 | 3 | 0 | 0 | 20 | 0.17 | The same machine |
| Item epoch 4 | 1.2 | 11.8 | 11.8 | 11.8 | 54 | 11 | 12 | 14 | 0 | 10 | 0.46 | All end together |
| User epoch 5 | 2.0 | 9.5 | 12.8 | 14.8 | 65 | 5 | 4 | 0 | 0 | 26 | 0.15 | The same machine |
| Commit | 2.7 | 0.1 | 3.9 | 7.6 | 2 | 8 | 4 | 23 | 21 | 40 | 0.78 | Copies that bypass a slow disk |

Ten shorter phases take the other 15 s. The limit of the night is about 24 s, so it is **five times its limit**.

**What stands in the way now.**

1. **The kernels.** With few items the epochs are bound by their arithmetic: the median worker computes for 37 of the 66 s. That is 53 core-ns per pair and replica in a user epoch, and 125 per pair in an item epoch, against the goal of 12.
   Two hardware threads and the hosts' other tenants may share a core. At the full size, the items' 17 GB come on top, which is why a night there is calculated at 250 s and not 124.
2. **A crash in ingest costs a cold read** (103 s instead of 7). The crashed worker's snapshot has no second copy, and its users are spread over all files. It was back after 10 s, but its slot had moved after one,
   since a refused connection does not tell whether a machine will return. The crash and the pause in training added about 15 s together.
3. **Copies** to the two other replicas take 15 s, at half of the link's rate.

**A night of 750M users has therefore never been measured to its end.** Its two known obstacles are fixed, and this run shows that only for eight machines, whose speeds may not have asked for another plan.

## The brief's night

64 workers of 8 cores and five meta nodes; 27.0B pairs of 400M users and 64M items. The older version was deleted before each night, for space. Each figure is one run.

    log=synthetic:users=400000000,items=60000000,days=35,first_day=2027-01-01,seed=SEED
    dsgd submit $log --model music --objective plays --time-column day --half-life 14d --refit --max-regression 0.05 --warm-start music \
      --since DAY --until DAY+28 --validation-after DAY+27 --user-groups $log,split=groups --min-item-pairs 2 --keep-versions 2 --wait

### Release 0.6.0

With seed 907, the cold job took 398 s, and the next nights **250** and 277 s. The limits of the phases add up to 45 s. The cores were idle for 57% of the second night, and the waits from the median worker to the last added up to 92 s.

| Phase | Limit | 50% | 90% | Last | Compute | Network | Steal | Link | Disk | Wait | GB received | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Read the new day and the cache | 1.6 | 7.9 | 9.9 | 12.7 | 26 | 13 | 13 | 36 | 0 | 11 | 0.65 | 4.5 s of steal |
| Merge | 1.3 | 6.1 | 8.4 | 10.5 | 58 | 6 | 5 | 0 | 0 | 31 | 0 | 3.5 s of steal |
| Offer item ids | 0.5 | 1.3 | 2.3 | 3.0 | 44 | 10 | 9 | 18 | 0 | 20 | 0.16 | 1.5 s of steal |
| Count item pairs | | 2.4 | 3.3 | 4.8 | 37 | 9 | 5 | 1 | 0 | 48 | 0.06 | 1.5 s of steal |
| List items | 0.6 | 1.5 | 2.3 | 3.0 | 53 | 6 | 5 | 1 | 0 | 35 | 0.06 | 1.5 s of steal |
| Build stripes | 1.2 | 3.6 | 5.1 | 6.4 | 50 | 5 | 3 | 0 | 0 | 43 | 0 | 1.3 s of steal |
| Copies to standbys | 9.6 | 15.9 | 26.6 | 30.9 | 6 | 21 | 11 | 39 | 0 | 23 | 3.84 | 13.7 s of steal |
| Initialization | 0.5 | 1.1 | 2.0 | 9.3 | 33 | 10 | 4 | 0 | 39 | 13 | 0 | 4.8 s of steal |
| User epoch 1 | 5.4 | 14.8 | 18.6 | 30.0 | 47 | 13 | 8 | 19 | 0 | 13 | 2.17 | 13.4 s of steal |
| Item epoch 2 | 5.5 | 23.3 | 23.6 | 24.1 | 34 | 13 | 13 | 29 | 0 | 11 | 2.21 | All end together |
| User epoch 3 | 5.4 | 14.9 | 17.6 | 25.6 | 50 | 16 | 7 | 16 | 0 | 11 | 2.17 | 11.0 s of steal, on another machine |
| Item epoch 4 | 6.8 | 25.8 | 26.1 | 26.3 | 31 | 14 | 12 | 31 | 0 | 12 | 2.73 | All end together |
| User epoch 5 | 3.8 | 13.4 | 18.1 | 23.7 | 49 | 13 | 6 | 13 | 0 | 19 | 1.52 | 8.5 s of steal, on a third |
| Commit | 2.7 | 0.5 | 9.2 | 14.7 | 1 | 4 | 4 | 7 | 27 | 56 | 0.53 | Slow disks |

### After the changes of 0.7.0

**Questions.** How long does that night take now, against release 0.6.0 on the same machines, and at what NDCG? What do two crashes and a pause add? Only 64 machines have its links, its tails and its long tail of items.

Commit 4f557bfa ran first, and then 0.6.0, both with seed 947. The budget allowed no alternation. **These machines had 1 to 4% of steal, against up to 13% above, and no slow disk**, so they show little of what late replicas and the new commit gain.
The workers were restarted before each second night. Both cold jobs were built to rank 87,000 users in place of 32,768.

| Job | Seconds | Ingest | Training | Commit | NDCG@10 | Light users | Peak GB |
|---|---|---|---|---|---|---|---|
| Cold, 0.6.0 | 300 | 176 | 118 | 6.0 | .01003 | .0050 | 19.0 |
| Cold | 235 | 166 | 63 | 5.5 | .01033 | .0053 | 17.1 |
| Second night, 0.6.0 | 208 | 87 | 120 | 0.6 | .01025 | .0055 | 20.8 |
| **Second night** | **140** | 72 | 66 | 1.6 | .01040 | .0052 | 19.4 |
| **Third night** | **122** | 57 | 65 | 0.5 | .01012 | .0056 | 19.2 |
| Fourth night, with faults | Stopped after 260 | 184 | | | | | 27.3 |

The 16 markets had 0.91 to 1.25 of 0.6.0's NDCG@10 in the cold job, and 0.91 to 1.24 in the night; their samples are small. Every job chose the trend exponent 0.

User epoch 3 has since [sampled fewer items](../bugs/model/sampled-items-degrade-light-markets.md), for up to 0.9 GB more per worker (calculated). That was not timed on machines.

The third night follows. It needs fewer bytes, so its limits add up to 31 s with the shards, and **it takes four times its limit**. A late worker finishes a user epoch during the next pass, so its time can exceed the phase's.

| Phase | Seconds | Limit | 50% | 90% | Last | Compute | Network | Steal | Link | Disk | Wait | GB received | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Read the new day and the cache | 10.0 | 1.4 | 5.5 | 6.3 | 8.5 | 31 | 25 | 2 | 24 | 1 | 17 | 0.54 | More system time |
| Merge | 7.5 | 1.3 | 4.9 | 5.6 | 7.4 | 74 | 4 | 0 | 0 | 0 | 20 | 0 | Machine A computes 1.5 times as long |
| Offer item ids | 2.0 | 0.5 | 1.2 | 1.4 | 1.9 | 62 | 15 | 2 | 8 | 0 | 14 | 0.16 | Machine A |
| Drop rare items | 1.6 | | 0.9 | 1.1 | 1.6 | 66 | 2 | 0 | 0 | 0 | 31 | 0 | Machine A |
| List items | 2.2 | 0.6 | 1.3 | 1.5 | 2.1 | 53 | 21 | 1 | 2 | 0 | 24 | 0.06 | Machine A |
| Build stripes, and send their blocks | 9.0 | 2.5 | 5.1 | 6.2 | 8.7 | 41 | 18 | 3 | 16 | 0 | 22 | 1.00 | Machine A |
| Copies to standbys | 20.5 | 6.4 | 11.3 | 13.6 | 20.5 | 9 | 41 | 1 | 35 | 0 | 13 | 2.54 | Waiting for a link, without steal |
| Initialization | 1.1 | 0.5 | 1.0 | 1.2 | 1.4 | 36 | 21 | 0 | 0 | 22 | 19 | 0 | Machine B computes 1.7 times as long |
| User epoch 1 | 5.0 | 2.0 | 4.3 | 5.2 | 7.0 | 58 | 20 | 1 | 6 | 8 | 7 | 0.13 | Late; nobody waited |
| Item epoch 2 | 15.3 | 2.2 | 13.7 | 14.9 | 15.3 | 40 | 14 | 1 | 26 | 0 | 18 | 0.89 | All end together |
| User epoch 3 | 7.3 | 2.3 | 6.6 | 7.7 | 10.1 | 60 | 11 | 2 | 9 | 0 | 18 | 0.37 | Machine B, late |
| Item epoch 4 | 17.8 | 6.0 | 16.8 | 17.0 | 17.8 | 40 | 21 | 2 | 31 | 0 | 5 | 2.41 | All end together |
| User epoch 5 | 8.3 | 2.2 | 6.7 | 7.9 | 10.3 | 61 | 15 | 2 | 5 | 0 | 17 | 0.35 | Machine A, late |

Validation, the rotation, the gate, writing the shards and the short rounds take the other 14 s. A worker receives 8.6 GB, in place of 16.3.

**What stands in the way.**

1. **The copies,** at 20 to 30 s. The median worker needs 11 s for its 2.5 GB, and the same pair of neighbours was last in every job without faults: [two hosts exchange about 125 MB/s](links-of-a-night.md) or less, and a segment has only two other holders.
   No pass may train before them (P4). Blocks are three quarters of the bytes.
2. **Item epochs,** at 33 s. They compute for 114 and 131 core-ns per pair, against 45 to 56 in the kernel's benchmark, and the profile is flat. The first moves only 58 MB/s, and its cores still idle for 44%:
   P4's window holds under a core-second of work per worker, which probably cannot cover the queues of loaded links. That was not traced.
3. **Every round of ingest waits for the slowest processor.** The last worker adds 11 s to those six rounds, and one machine was last in five. Segments follow the learned speeds only when that repays moving the caches.
4. **New pages** cost a worker about 65 core-seconds per night after a restart (`perf` on 32 machines). The second night's read took 14 s, and the third's 10.

**The night with faults missed its aim of 20%.** A worker was killed for good after the read. The 70 s between the jobs had given it no usable copy of its cache; the one disk that we inspected held stored segments and had 11 GB free.
The job waited 45 s for it, and then read all days for its slot, so the read took 120 s. Moving that slot's segment away from the worker that ran two, and the copies, took 39 s more. A second crash and a pause of 30 s fell into the first item epoch, which took 33 s, and the second took 24.
The job had reached its last user epoch when our time limit ended the run, so no digest was compared.

### On one machine

Eight workers of four threads on 32 idle cores, with `bench/nightly_job.py` on `synthetic:users=1230000,days=35,seed=953`, about 200M events a night. Three alternating runs.

| | Release 0.6.0 | Commit 7a9b784a |
|---|---|---|
| Cold job, s | 8.2, 8.1, 8.5 | 7.8, 7.7, 8.1 |
| Second night, s | 7.2, 6.8, 6.9 | 6.2, 6.3, 6.3 |
| Its NDCG@10; recall@20 | .0264; .0607 | .0265; .0580 |
| 100M ratings, s | 9.4, 9.5, 9.5 | 9.9, 9.9, 9.5 |

The night takes 0.91 of the time, which **misses the aim of two thirds**. Ratings took up to 5% longer, which was not examined. The lower recall came from [the trend exponent](../bugs/model/lowest-exponent-loses-recall.md).

## The night of 750M users

**Questions.** Does the largest night finish, and where does its time go? Does it give the same bits with two crashes and a pause, and at what cost? Only 128 machines have its 107M items and its spares.

Commit aaf32174, 128 workers of 8 cores and five meta nodes. The command is that of [the brief's night](#the-briefs-night), with `users=750000000,items=100000000` and seed 337: 50.7B pairs of 749M users. Each figure is one run.
**These machines were fast and calm,** with at most 3% of steal. Release 0.6.0 did not run on them, so its 367 and 582 s for the cold job do not compare.

| Job | Seconds | Ingest | Training | Commit | NDCG@10 | Peak GB |
|---|---|---|---|---|---|---|
| Cold | 144 | 93 | 49 | 2.7 | .0097 | 17.2 |
| **The next night** | **106** | 49 | 57 | 0.3 | .0095 | 19.3 |
| A night with two crashes and a pause | 230 | 131 | 95 | 4.0 | The cold job's digest | 19.9 |

The recent chart has an NDCG@10 of .0060, and the model 0.78 to 2.2 times its market's chart, on small samples. Both jobs chose the trend exponent 0, and recommended no new item.

The limits of the night add up to 37 s, so **it takes three times its limit**. Network is the kernel's time and the tunnels'.

| Phase | Seconds | Limit | 50% | 90% | Last | Compute | Network | Steal | Link | Disk | Wait | GB received | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Read the new day and the cache | 9.0 | 1.3 | 4.7 | 5.9 | 9.0 | 20 | 40 | 0 | 30 | 1 | 8 | 0.53 | Not shown by its counters |
| Merge | 6.6 | 1.3 | 3.2 | 4.4 | 6.5 | 63 | 5 | 0 | 0 | 0 | 31 | 0 | The same machine: 2.4 s in the kernel |
| Offer item ids | 1.7 | 0.5 | 1.0 | 1.3 | 1.6 | 53 | 18 | 1 | 16 | 0 | 13 | 0.21 | It computes 1.7 times as long |
| Drop rare items | 1.2 | | 0.5 | 0.8 | 1.1 | 57 | 1 | 0 | 0 | 0 | 42 | 0 | The same machine |
| Move users | 4.5 | 0.5 | 0.4 | 0.9 | 1.6 | 8 | 10 | 0 | 41 | 0 | 40 | 0.19 | More users to send |
| List items | 3.1 | 0.6 | 0.0 | 0.5 | 3.0 | 9 | 4 | 0 | 0 | 0 | 87 | 0.02 | More work: the items of moved users |
| Build stripes, and send their blocks | 6.8 | 2.4 | 3.7 | 5.0 | 6.6 | 32 | 18 | 1 | 19 | 0 | 29 | 0.95 | It computes 1.6 times as long |
| Copies to standbys | 12.1 | 6.1 | 8.3 | 10.2 | 12.1 | 9 | 36 | 0 | 43 | 0 | 12 | 2.44 | Its links |
| Initialization | 0.9 | 0.5 | 0.7 | 0.9 | 1.2 | 36 | 15 | 0 | 2 | 22 | 25 | 0 | Late; nobody waited |
| User epoch 1 | 4.1 | 2.0 | 3.4 | 4.2 | 5.2 | 47 | 23 | 1 | 11 | 8 | 10 | 0.21 | Late |
| Item epoch 2 | 10.5 | 3.4 | 9.5 | 9.9 | 10.5 | 40 | 18 | 0 | 30 | 0 | 11 | 1.37 | All end together |
| User epoch 3 | 8.9 | 3.2 | 8.2 | 9.2 | 10.9 | 43 | 18 | 2 | 25 | 0 | 12 | 1.29 | Late |
| Item epoch 4 | 18.7 | 10.4 | 17.6 | 18.3 | 18.7 | 29 | 24 | 0 | 39 | 0 | 8 | 4.17 | All end together |
| User epoch 5 | 6.8 | 2.2 | 4.7 | 5.9 | 7.0 | 53 | 15 | 1 | 10 | 0 | 20 | 0.42 | It computes 1.4 times as long |
| Write the shards | 1.9 | 2.7 | 1.6 | 1.8 | 1.9 | 16 | 23 | 0 | 0 | 44 | 16 | 0 | No tail |

Validation, the rotation and the short rounds take the other 10 s. The last item epoch and the copies are bound by their bytes, at 220 to 290 MB/s per worker.

**The night with faults has the right bits, and misses its aim of 20%.** The disks hold only two versions, so it repeated the cold job's window from the night's cache, without a warm start or a baseline.
It started once the older version had been deleted and the caches had been copied, which took 48 s. Both crashed workers stayed down.

| Fault | What followed | Cost |
|---|---|---|
| A crash after the read | A spare took the slot after 6 s, and received the cache's copy of 4.7 GB from one host, at 80 MB/s. That host was then replaced for slowness | 82 s |
| A crash in the first item epoch, and a pause of 30 s from 11 s later | The six repairs ended 29 s after the pause began. The worker that had returned then got replicas again, for which the last item epoch waited | 38 s |

On 8 such machines with a sixteenth of the log, a clean night took 56 s. With a restart in ingest (5 s), a crash and a pause that left one segment with one replica, it took 95 s, also with the cold job's digest.

### After the repairs were changed

**Question.** Item epochs now end without a joining replica, and a returning worker gets none back. What do a restart in ingest, a crash and a pause cost then?

Commit ded38b3d, the brief's night with seed 347, on 64 machines that were as fast as those above. One run each.

| Job | Seconds | Ingest | Training | Commit | NDCG@10 | Peak GB |
|---|---|---|---|---|---|---|
| Cold | 132 | 88 | 39 | 4.7 | | |
| The next night | 77 | 34 | 43 | 0.5 | .0102 | 19.4 |
| The cold job's window from the cache, with faults | 100 | 46 | 48 | 6.2 | The cold job's digest | 18.6 |

One worker was killed after the read and restarted 2 s later, one was killed for good in the first item epoch, and one was paused for 30 s in the next user epoch.
That night took 30% longer than the clean one, which also had a warm start and a baseline. The gate of the clean night skipped no market.
