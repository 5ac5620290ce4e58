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
