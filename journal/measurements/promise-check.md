# An independent check of the promises

## Problem

The fault tests and their checker have the same author as the failure handling, and share its blind spots. So a
language model that had written none of the code listed the promises, wrote its own recorder and checker, and ran
them on real processes. No person has repeated the check. The machine was shared (32 cores, load average 40 to 75);
up to three clusters ran on 10 of its CPUs.

## Promises and checks

| Promise | Check |
|---|---|
| P1: an acknowledged job is durable and has one final state | Every status that a client saw matches the final list. No job leaves a final state, stays unfinished, or fails unless cancelled |
| A repeated request id has one effect | One job per submit id and one version per rollback id, also after timeouts and much later |
| A cancellation is atomic | Success means `failed`; a conflict means `committed` |
| P2: a read is one whole committed version, and replies are linearizable | One digest and one creator per number. No list, export or recommendation is older than a version that any client had seen before it started |
| Retention keeps exactly the newest N | Each list equals the range computed from the jobs' `--keep-versions`. Only a removed version is "not found" |
| An export appears atomically | A failed export leaves no directory; one that is killed leaves the old output whole |
| P3: every block once, one owner | Each ledger covers every stripe and sub-epoch and has the reference's rating count. Traces show one owner per segment and generation |
| P4: two failures lose no version and repeat at most one sub-epoch | From traces, per new owner, and one attempt per job. Every retained version exports at the end. No read fails unless its timeout was 1 s |
| P5: a minority answers nothing | A direct request to a meta node that is cut off |
| P6: the same bits, with warm starts and rollbacks | Digest, metrics, exported bytes and recommendations equal those of `dsgd train`, along each chain of warm starts |
| P7: only factors move | With 4,000 users and 800 items, an epoch sent 1.354 MB for 0.2M ratings and 1.359 MB for 1.6M (no faults) |
| Beyond two failures: the right model or a reason | The same checks without P4. With three worker disks lost, a read may fail but never differ |
| Bad input fails the job and no node | 31 unusual inputs and option sets, most compared with `dsgd train` |

## Method

Each run had five meta nodes, 3 to 9 workers and TLS, with two submitters and two readers on the CLI. Jobs used both
objectives, 0.2M to 12M ratings, integer and text ids, and mostly default options; some had validation, early
stopping, other grids or frequent checkpoints. The driver was a throwaway script, since a run takes minutes.

- **Two failures.** Two injectors each kept one node failed until `cluster status` showed it repaired: kills with
  intact, old, empty or damaged disks, kills of etcd alone, pauses, drains, flipped bytes in blobs and on links, and
  full, one-way and partial partitions. In some runs a third drained or throttled another worker.
- **Beyond two.** Kills or pauses of up to all nodes, with up to two disks lost, or in some runs three neighbours'
  too. Some jobs had one or two replicas.

| Round | Runs (two failures, beyond) | Faults | Client operations | Jobs (committed) | Jobs that changed an owner | Jobs that trained in several attempts | Violations |
|---|---|---|---|---|---|---|---|
| While fixing | 18 (11, 7) | 730 | 9,549 | 411 (358) | 130 | 20, all beyond two | 0 |
| Repeated on `b908f02`, 320 s per run | 3 (2, 1) | 289 | 4,128 | 195 (170) | 65 | 10, all beyond two | 0 |

The checker raised three kinds of false alarm in the first round. It compared a field that only cluster
recommendations have. It counted a plays validation pass, which has no sub-epochs, as 16 repeated ones. And it gave
up on a warm start from a lost version before the 2 minutes after which that job is meant to fail.

In the repeated round, `under_replicated` once stayed at 2 for 90 s, beyond two failures. The driver had taken two
disks while two other workers held flipped bytes that the scrub had not yet found, so two shards probably lost all
three copies; their digests were not recorded. No read of a listed version failed, and the count returned to 0 within the next 25 s.
`cluster status` cannot show damage before the scrub has read it.

## Findings

Random faults broke no promise. The three wrong results came from reading the code for data that no checksum
covers, and were then reproduced on real processes. Each fix has a regression test.

| Finding | Fix |
|---|---|
| **One flipped bit in one etcd member's database deleted a version.** A new leader read a wrong shard digest from that member, saw the real shard as unreferenced, and deleted all three copies | Reads need two members that agree. A manifest that fails its digest suspends deletion |
| **One flipped bit in a meta node's generation file lost committed versions**, if that node lagged and all meta nodes restarted. Its disk became the seed of a new etcd cluster | The restart round waits and names the node, if one disk claims a newer generation for an older log |
| **A restarted job committed a mix of two inputs**, if a file was edited with its size and modification time kept | The job also compares the data's counts, mean and standard deviation |
| One crash before the first standbys had their ratings made the job wait 10 s for the dead worker | The wait is at most as long as the ingest that it could save |

A checksum on each etcd record and on the generation file would be simpler and stronger, but changes stored
formats. Without them, a damaged database is not repaired until its node restarts, and can be copied to a member that
is being replaced. An edit that keeps the input's statistics too is not noticed.

One stall of 10 s under two failures is unexplained. It happened behind the Python partition proxy on the overloaded
machine, and handshakes to several nodes timed out at once, which suggests the proxy. The job committed the right bits.

## Two changed fault tests

| Change | Verdict |
|---|---|
| `test_workers_die_during_ingest` queues its job behind another, and kills process groups | As strict. The workload, victims and assertions are the same, and `attempt > 1` still fails the test if the kill misses the ingest |
| The counter of repeated sub-epochs | Too weak; its first version predates the repository's history, so it was judged against P4. It took the maximum over generations, and missed two repeats that a repair's generation separated. It now adds them per owner |

## Not checked

Loss of unsynced writes, partitions between etcd members, full disks on meta nodes, S3 input under faults, and
clusters on several machines. P5 had few direct requests, and none for a cut-off worker.

## Second check: fixed-point rows, parcels and batched checkpoints

A second language model, which had written none of the code, read the changes since `3ed049f` and repeated the
checks of P1 to P6 with the same driver. P7 was checked in the simulator only. The machine was shared (load average
10 to 130); up to five clusters of 3 to 12 workers, all with TLS, ran on 16 of its CPUs.

| Change | How the faults were aimed at it |
|---|---|
| Packed parcels | 609 of the 673 committed jobs had compact rows. Five runs had over 350,000 items, where that is the default |
| Validation routes | Injectors followed the traces, and waited for the last epoch, the validation pass or the commit. Of 272 validation passes, 59 changed an owner. Some jobs stopped early |
| Batched checkpoints | About half of the jobs had `--checkpoint-interval 0`. A preloaded `fsync` made workers' disks slow, stalled or full, and some of those workers were then killed. Two runs used a temporary build that never has memory to queue shards |
| Copy-on-write snapshots | 65 jobs on a ThreadSanitizer build, with 36 drains and kills, gave the clean digests. Its 25 reports were in libcrypto and in libstdc++'s exception strings, which are not instrumented. None concerned rows |
| Placement | In two runs of 11 and 12 workers with two failures, no worker trained more than four replicas in a generation |

| Round | Runs (two failures, beyond) | Faults | Client operations | Jobs (committed) | Jobs that changed an owner | Jobs that trained in several attempts | Violations |
|---|---|---|---|---|---|---|---|
| While fixing | 13 (9, 4) | 643 | 11,047 | 520 (457) | 152 | 26, all beyond two | 0 |
| Repeated on `ecd79e0` with both fixes, 200 s per run | 4 (3, 1) | 169 | 3,510 | 166 (141) | 38 | 6, all beyond two | 0 |
| Repeated on `0584aea`, 150 s per run | 3 (2, 1) | 109 | 2,021 | 88 (75) | 27 | 10, all beyond two | 0 |

Every job that did not commit had been cancelled. One run beyond two failures raised 11 alarms with one cause. A
worker whose disk was both empty and full refused to start, so `cluster start` reported that and stopped the six nodes
that it had started, and the driver did not retry for 90 s. Four reads failed meanwhile. Afterwards every version
exported correctly. The driver now retries.

### Simulator

Seeds 0-9999 had one failure, seed 6853 below. After its fix, seeds 0-11999 passed, and 0-9999 again on `0584aea`.
New counters show what they reach:

| Path | Seeds, of 12,000 |
|---|---|
| A job with compact rows commits | 7,984 |
| Promotion in a validation pass; snapshot in the middle of one | 483; 364 |
| Repair after the ratings were released for the commit | 2,551 |

Simulated workers have no memory limit, so no seed skips shards for lack of memory. A temporary build that always
does, with slower disks, more grids of 64 and validation in every job, passed 1,500 other seeds.

### Findings

Neither lost data or changed a model. Each fix has a regression test.

| Finding | Fix |
|---|---|
| **A broken link restarted a job that had lost no replica** (seed 6853, two workers). The link from a joining replica to the only in-sync one stalled, and the leader excluded the in-sync one | Of a link's two ends, the leader spares one that holds a segment's last replica |
| **A stalled disk queued every further checkpoint in memory**, although the limit allows one copy of the rows. Each queued byte also extends the timeout that declares the disk stalled. Found by reading | A replica stores no checkpoint while shards of an earlier one are queued. With 8 workers of 89 MB, the stalled one had 256 MB after 20 s before the fix and 178 MB after it (one run each) |

**Memory after a job does not leak.** In all 20 runs, each worker had at most 26 MB of private memory 4 s after the last export,
following up to 105 jobs with faults. A job that was cancelled during the first replication left 61 to 77 MB per
worker, and 6 to 10 MB after 65 s: a receiver keeps a partly received packet, here a segment's ratings, for 60 s in
case its sender resumes. That probably explains the 173 MB in [memory](memory.md); that run was not repeated.

### Stalls

`bench/fault_stalls.py` gave the figures in [promises](../design/fault-tolerance-design.md#what-a-failure-costs) at a load average of
10 to 55. Release 0.1.0 was measured at 55 to 210, so the two do not compare. Its medians were at most 0.13 s higher,
its worst stall was 3.34 s (two adjacent workers killed), and its straggler ratio was 1.34 (worst 1.63).

### Left as it is

- The reserve of replicas covers two failed or drained workers. With two failures and a third worker drained or
  throttled, one of 11 workers trained five replicas, and one of 7 trained six.
- A stalled disk delays a commit or a checkpoint until it is declared stalled or its shards have a third copy elsewhere.
  Training continues meanwhile, but a commit waits: a job of about 10 s took 25 s.

The list under "Not checked" still holds. Upgrades from 0.1.0 were not run under faults.

## Third check: standbys that run ahead, requested parcels and striping

A third language model, which had written none of the code, reviewed `c98178f` and `616bc44` and wrote
`bench/promise_check.py`. The machine was shared (32 cores, load average 55 to 140).

### The replaced simulator checks

| Change | Verdict |
|---|---|
| P4: the lag rule is checked on owners only | As strict for P4. A finished sub-epoch is an owner's, and the check now covers an owner's traces, progress messages and parcels, where it covered only traces. The check at each promotion is unchanged. A standby's lead is no longer bounded by one, and is lost with it |
| P3: "no owner gets rows from a standby" became a check of the column order | Weaker. It knew only the sources whose rows had crossed the network, although an owner is usually fed by a standby in its own process. It checked one stripe, and exempted a promoted owner for its whole pass |
| `NoLease` got another workload | As strict. It must still raise the same violation, and the run without the bug must be clean |

The exemption hid a fault: a standby that was promoted while ahead reported columns as finished that the previous
segment's owner still held. Replicas have private rows, so no model changed. It now waits for its sources' owners too.
The checker applies the column order to every stripe of all that an owner traces, reports or sends, without exemption, and
again forbids rows from a standby to an owner over more than two hops.

A wrong guess: the column order does not hold over longer hops. It failed on 22 of 240 seeds, some without any fault,
probably because an owner waits for a distant source only in the columns that have rows from it. With that version of the
checker, 13 of 80 seeds failed before the fix and 6 after it, the ones inspected all over longer hops.

Seeds 20000-21999 on `280e46b` had one failure. In seed 21027, with one replica, a worker that woke from a pause was
excluded for a broken link. Seven more epochs committed, and yet the attempt ended because its segment counted as unreachable.
A finished pass now restarts that timeout. Seeds 30000-30999 on `df0ca02` had one failure too: in seed 30192 the job
never started training, because of a stale ratings reply ([fixed](../design/simulation.md)).

### Real processes

Five meta nodes and 11 workers with TLS ran behind the partition proxy, with three submitters and two readers. A segment
received 255 KB per sub-epoch in the job without faults, and sent no byte on the `ingest` and `repair` channels between
its passes 2 and 5 (P7). The checks of P1 to P6 are those of the fault tests, with direct requests to every meta node
that is cut off, and the traces of workers that are cut off for over 4 s.

| Seed, seconds | Faults | Client operations (unavailable) | Jobs, all committed | Changed an owner | Restarted the ingest | Requests that a minority refused | Violations |
|---|---|---|---|---|---|---|---|
| 1, 120 | 32 | 1,497 (0) | 29 | 5 | 2 | 16 of 16 | 0 |
| 2, 150, with the column order's fix | 44 | 1,955 (0) | 48 | 10 | 5 | 18 of 18 | 0 |
| 3, 120, with ingest slot moves; load average up to 210 | 28 | 1,371 (0) | 25 | 5 | 1 | 6 of 6 | 0 |

Three jobs repeated one sub-epoch. Two earlier runs stopped in the ledger check, which wrongly compared training pairs with all pairs,
after their replies had passed. The list under "Not checked" still holds, except for the workers of P5.

The fault tests' counter of repeated sub-epochs once reported six where none was repeated. It merged all lines of a promoted standby
into one span, including the gaps that it had trained before its promotion. It now counts each line's own span.

### Power loss

One trial on 8 virtual workers and 5 meta nodes, with 500M ratings. All lost power after the checkpoint of epoch 1, with their
unsynced writes. 25 s after their restart, the job had committed from stored segments with the digest of the clean job, and an earlier
model exported with its digest.

## Fourth check: relays, core starts, refits and transfers

A fourth language model, which had written none of the code, reviewed the fault tests that changed since `4c4b618` and extended
`bench/promise_check.py`. The machine was shared (32 cores); each cluster ran on 4 CPUs, and the largest on 8.

### Further promises

| Promise | Check |
|---|---|
| P3, P4 and P6 hold for core starts, refits, stored segments, resumed ingests and joining replicas | The earlier checks, on such jobs. A round's first fault waits up to 6 s for a phase that few faults have hit, and its second one sometimes for a repair |
| A publication equals the export, and its top-k equals `recommend --all-users --exclude-rated` | Every file is compared with one from a single process without faults |
| `latest.json` names a complete version and never goes back; retention keeps exactly N | A reader polls it and hashes that version. The root is listed after each publication |
| A reader that listed a table gets one version or an error | It reads the parts 0.3 s after the listing, while another client replaces the directory |
| A deletion fails no acknowledged publication | That client also publishes the version that retention deletes next |
| An import is durable and has one effect; numbers are never reused | Its numbers are consecutive across `model delete --all`, and each version exports to the source's bytes 3 s later |
| Deleting every model frees the disks | At the end, no node keeps a blob or a stored segment |
| A restart of all nodes, with two workers' disks lost, loses no job or version | All checks, except P4 for the running job |

### Real processes

Clusters of over 32 workers use relays. The driver does not know which workers those are, but with four in each of 16 groups, most are.

| Seed | Workers | Seconds | Faults | Submits, status requests, lists and exports | Jobs, all committed | Changed an owner | Moved an ingest slot | Skipped the ingest | Publications | Imports | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 40 | 200 | 31 | 2,185 | 29 | 6 | 5 | 11 | 4 | 29 | 0 |
| 4 | 11 | 200 | 47 | 2,279 | 54 | 10 | 8 | 12 | 22 | 50 | 0 |
| 5 | 40 | 240 | 49 | 2,707 | 34 | 5 | 8 | 9 | 17 | 13 | 0 |
| 6 | 72 | 240 | 38 | 2,805 | 37 | 6 | 5 | 14 | 11 | 6 | 0 |
| 7 | 11 | 200 | 45 | 2,359 | 50 | 12 | 12 | 11 | 65 | 36 | 0 |
| 8 | 40 | 200 | 40 | 2,451 | 36 | 7 | 3 | 13 | 18 | 14 | 0 |
| 9 | 11 | 200 | 48 | 2,397 | 41 | 8 | 11 | 8 | 49 | 33 | 0 |
| 10 | 40 | 200 | 36 | 2,401 | 33 | 4 | 4 | 12 | 7 | 3 | 0 |
| 11 | 11 | 150 | 36 | 2,215 | 35 | 7 | 7 | 10 | 33 | 23 | 0 |
| 12 | 40 | 110 | 14 | 2,047 | 28 | 3 | 3 | 13 | 7 | 4 | 0 |

Refits are in the runs from seed 7 on. Seeds 9 and 10 ran on `1c47331`, and 11 and 12 on `b06a6ab`. Simulator seeds 60000-63999
passed on the code of seeds 7 and 8.

Seeds 1 and 2 did not finish, since the driver had an invalid input. In seed 1 all 1,560 links between 40 workers also went through the
proxy, whose one thread was saturated: workers timed out without any fault, and one ingest stalled for a minute, probably in handshakes.
Now only three workers of a large cluster can be cut off from other workers. The rest are killed, paused or cut off from the meta nodes.

The list under "Not checked" still holds, and publications on S3 were not run under random faults.

### The changed fault tests

| Change | Verdict |
|---|---|
| Simulator: any job may fail because the version "knows none of the validation rows" | Weaker: a gate that lost its counts in a failure would have passed. The checker now derives from the inputs that no validation pair is known |
| Simulator: a standby may feed an owner over any hop | Stricter, since the column order now applies to every hop |
| Simulator: the lease applies only to newly computed blocks | As strict for computation. Installing a snapshot, or tracing blocks from before a promotion, trains nothing |
| Simulator: `max_sub_epochs_repeated` may be 1 if the promoted replica ever lagged | P4's bound and the counter's lower bound are unchanged. A counter that reports 1 instead of 0 is now rarely noticed; its new definition needs that |
| Cluster: the worker with a full disk is exempt from the lag check | As strict: that check is new, the worker cannot write its trace, and the earlier check still applies |
| S3: an interrupted export is completed by the same version, where it was replaced by another | Weaker. Replacing now needs `s3:DeleteObject`, but no test did it. One does again |
| Stragglers: the training half of `KeepsMachinesThatDifferAsHealthyOnesDo` was dropped | It fails, since a worker whose saturated links are three times as slow is now replaced on purpose. One test asserts that, and another that half the CPU share alone is kept |
| Publishing: unusable locations are refused at submission; top-k crashes wait for a ranking part | As strict. The location now becomes unusable after the acknowledgement |

With the lag rule's limit raised by 99 sub-epochs, all three cluster tests that were run failed: two on lags of 5 and 8 in the traces, and
one on `max_sub_epochs_repeated`.

### The faults of 0.3.0, repeated through the CLI

| Trial | Result |
|---|---|
| The committing worker is paused with `model.json` staged, and resumed after two later publications | The directory was intact in 5 of 5 |
| pandas and Polars read during 40 replacements | Of 394 reads, none mixed versions and 17 failed. One by pandas gave [an empty table](../design/publishing.md#readers) |
| Import after a flipped bit (4 trials), a copied part or another `grid_size` | All refused. From a directory of 0.3.0, two of the flipped bits were imported, with a warning and a new digest |
| One row of 200,000 dated 2038, with `--half-life 30d` | NDCG@10 0.3672, as without it |
| 600,000 item ids of 1,000 bytes, under a limit of 1,200 MiB | **The job peaked at 1,989 MiB before it was refused.** The check while reading counted one of the ids' three copies. It now counts all, and the peak is 544 MiB |
| 107 variants of two CSV files | An empty time got the advice to set `--time-format`, which is fixed. Three change the text of ids, and so the model: decomposed Unicode, `"502.0"` and `502,0` |

## Fifth check: shared hosts and parallel joins

A fifth language model, which had written none of the code, reviewed the protocol and fault tests from `1a5e2aa` to `dcb0893`. The driver
now fails whole hosts (`--workers-per-host`), gives half the workers two threads, has a job whose stripes exceed a huge page, and bounds the
memory of idle workers. Each cluster ran on 2 to 4 CPUs of a shared machine.

| Seed | Workers (per host) | Seconds | Faults | Client operations | Jobs, all committed | Unequal segments | Changed an owner | Skipped the ingest | Largest idle worker, MB | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 103 | 11 (1) | 200 | 31 | 1,959 | 35 | 31 | 7 | 10 | 21 | 0 |
| 104 | 11 (2) | 200 | 38 | 2,153 | 34 | 30 | 5 | 0 | 21 | 0 |
| 105 | 40 (8) | 200 | 29 | 2,279 | 30 | 3 | 7 | 1 | 17 | 0 |
| 106 | 40 (1) | 200 | 34 | 3,295 | 34 | 0 | 6 | 13 | 20 | 0 |
| 111 | 11 (1) | 90 | 10 | 1,691 | 26 | 22 | 1 | 10 | 19 | 0 |
| 112 | 12 (3) | 90 | 10 | 1,933 | 29 | 0 | 3 | 12 | 18 | 0 |
| 114 | 40 (4) | 50 | 13 | 1,253 | 26 | 1 | 6 | 8 | 16 | 0 |

Seeds from 111 on ran on the release candidate, with the first three fixes below and without the fourth. Seeds 101 and 102 passed the checks of
their replies and traces, and then stopped on an error in the driver's summary. Few faults hit a core start: at most two per run in seeds 103 to 106.
Seed 113, with 40 workers at a load average of 95, stopped before any fault: the driver measured no training bytes for its first job.
Of about 4,000 simulator seeds with two or three workers per host, one failed.

| Finding | Fix |
|---|---|
| Frequent checkpoints could delay the repair of a version indefinitely, if a new leader had located its shards before it settled. Found by reading | Such a shard returns to the versions' schedule |
| `under_replicated` was 0 while a segment's replica was still moving to a third host. Found by reading | The segment counts until then |
| A new job on shared hosts never loaded stored segments (seed 104), and did not wait for the listing that predicts its grid size | It is planned as a new job, not as a resumed one |
| **Two crashes restarted training** (simulator seed 80715). With no room for three targets on shared hosts, the leader dropped healthy in-sync replicas | They stay while a segment has too few targets |

The simulator's new bound on the repeat counter is stricter: it allows 1 only if the replica was behind at the owner's last delivered report.
Delayed shard copies cannot starve a commit: a job saves one set of shards at a time, and with fewer than three replicas its copies are not delayed.

**Open: simulator seed 5128.** It is the one failure among seeds 0 to 9,999. A stale leader at the cluster's first start leaves its successor with one of three
workers. The job trains on that worker alone, and restarts when it crashes, while the checker expects three replicas. Whether the other workers join too late
or the checker counts them too early is not established.
