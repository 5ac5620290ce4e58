# Priorities, and one scheduler

**Problem.** Jobs ran in order of submission. Behind a sweep, a night took 275 s instead of 43, and a job of 1 s took 275. A job that waited for the
memory or the checkpoint of absent workers also kept the present ones idle, for up to 5 minutes or its whole training time.

## The structure

| Before | Now |
|---|---|
| Five pairs of subdirectories included each other | Nine layers, which `tests/cluster/test_source_layers.py` checks |
| The job queue, the run and the transfer queue held six callbacks into each other | Each knows only `Scheduler`. `MemoryGrant` is the run's side |
| `timer() == INGEST` acted as a phase, `AttemptEnd` had six booleans, and the status assigned its reason in five places | `RunPhase`, `AttemptEnd::Cause` and `JobWait` |
| `JobRun::State` also classified failures, watched fetched blobs and admitted memory | `WorkerFailures`, `FetchedBlobs`, `MemoryGrant` |
| `BlobDirectory::State` also counted references and applied reports | `BlobReferences`, `BlobLocations` |

`RunPhase` is derived from the two stored fields, so no stored state changes its meaning. The scheduler stores nothing.

## A suspension

It is a checkpoint followed by the end of the attempt, so resuming is the restart that the fault tests already cover.

| Option | Result |
|---|---|
| Keep the rows in memory beside the next job's | Two large jobs do not fit, and every worker would need two runs |
| Mark the next pass as a checkpoint, and stop once that is durable | No change on the workers, but they train that epoch meanwhile, and it is discarded. A short epoch is finished and lost |
| A flag in `START_PASS` | A worker would report a pass that it has not started, and a new leader would have to undo the flag |
| **`SAVE_PASS`: save the next pass's rows, and stay in the finished one** | This is the state after a leader has failed between a commit and its release, so recovery needs nothing new |

If the checkpoint makes no progress for 30 s, the job trains another epoch and tries again. One transaction stores the suspended run and the queue's record.

| When the request arrives | What happens |
|---|---|
| In ingest, or while loading or replicating | The job stops at once. It keeps its versions and any checkpoint |
| In training | It stops before the next epoch that can be a checkpoint. So each resumption that trains finishes an epoch |
| With early stopping, after a worse epoch | It continues to its next best epoch or its end, since a checkpoint lacks the best rows |
| Between the two trainings of a refit | It stops before the refit's first epoch |
| In the last epoch, the comparison or the commit | It finishes. So a sampled holdout's copies of its users are never in a checkpoint |

A suspended job keeps its warm start and baseline, also if retention retires them. A queued job that names a version reserves it too, since a job that
passes it may apply retention first. A deadline keeps running, which bounds starvation (P1). A restored backup fails every unfinished job, as before.

Three things made a suspension cost more than time:

- **The next job drops unwritten segments,** replaces those of the same options, and evicts the oldest of five datasets. The suspended job then ingests again, and fails if its
  input has changed. A replica now saves its rows only after its segment is written, and a suspended job's segments are not replaced and are evicted last. They remain a cache.
- **A resumed replica holds its rows twice for one pass.** At the lowest memory limit that the job accepts, the simulator showed two workers resuming without standbys, and one worker
  would discard the checkpoint. Such a job is not suspended, and the waiting job's status says so. The estimate for 750M users, 100M items and 52B pairs on 120 workers is
  15.4 GB, and 21.6 GB while resuming, so that job is suspended on machines of 32 GB. Restoring rows in place would remove the limit.
- **A sweep that filled the queue** made the night's submission fail. The limit now counts only jobs of at least the request's priority.

## Jobs of one model

| Option | Result |
|---|---|
| The urgent job passes | The older job then commits the newest version, publishes it over the urgent one, and has been gated against an outdated baseline |
| The older job fails | A priority would destroy work |
| **The older job inherits the priority** | A model's versions have the order of submission. The status names the job to cancel |

A warm start from another model's newest version follows that model's earlier jobs likewise. The converse does not hold: a sweep that starts from the served model must not delay its night. It [reserves its version](../bugs/operations/urgent-job-replaces-warm-start.md) instead.

## Yielding

A job that has no rows in memory and has waited a minute for absent workers is suspended for any job that does not depend on it. It competes again when a worker joins. Otherwise it is
retried between other jobs every 5 minutes, and its timeouts for missing shards continue from the first wait; else a steady stream of jobs would keep it from giving up a lost checkpoint.
A job whose replicas are unreachable does not yield, since that would lose its epochs. Transfers have no priority: a top-k publication still delays any job's start.

## Measurements

`bench/prioritized_jobs.py synthetic:users=60000,days=29`, on three workers of one thread that share three CPUs with the meta nodes. The small job and the night are
submitted after the first epoch of a sweep of four jobs. Seconds from submission to the end, in three alternating rounds. Other programs overloaded the machine, most in the last two
rounds, so only the ratios within a round have a meaning. All cases gave the same digests.

| | Alone | Behind the sweep | With `--priority 1` |
|---|---|---|---|
| The small job | 0.6, 0.9, 0.7 | 24.4, 35.6, 36.2 | **0.8, 1.7, 1.4** |
| The night, which follows it | 15.6, 15.4, 25.1 | 37.7, 67.3, 65.6 | **16.7, 36.2, 26.2** |
| Of that, the night's own ingest and training | 14.8, 14.0, 24.2 | 13.1, 31.0, 29.2 | 15.6, 34.3, 24.6 |
| The sweep | | 25.8, 36.9, 38.1 | 47.1, 90.5, 79.5 |

The floor of the delay is the rest of the running epoch plus one write of the rows. The write took 0.25 and 0.50 s in the first two rounds. The suspended job's ingest time,
which includes loading its segments again, was 2.0 s instead of 1.7 in the first round. A suspension has not been timed on separate machines or at a large size.

## Tests

`tests/simulation/priority_test.cc` suspends at each phase, and seeds from 1,000,000 add priorities to the random faults. The checker also requires that no trained block is
discarded, that one job runs at a time, and that a model's jobs run in order. 1,400 such seeds had no violation, with 308 suspensions between epochs, 667 before training and 93 while
resuming. They ran before the rule about memory, which needs a limit that they do not set.
