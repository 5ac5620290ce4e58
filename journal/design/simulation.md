# Deterministic simulation

The replication protocol had run only without faults. Tests on real processes reach few interleavings and
cannot replay one, so `tests/simulation/` runs the real coordinator, workers, blob storage, ingest, engine
and kernel on virtual time. A seed draws the cluster, up to three jobs with their clients, the delays and
up to 20 faults, most of them fired by a protocol event.

    DSGD_SIMULATION_SEEDS=0-9999 ctest --test-dir build/release -j8 -R SeedRange
    DSGD_SIMULATION_SEEDS=1345 build/release/simulation_test --gtest_filter='Parts/*/0'   # with its log

Seeds from 100,000 on add link faults, and those from 200,000 on also [preemptions](handover.md#tests). Those from 300,000 on train only plays, for [item epochs](visits.md#tests), those from 500,000 to 599,999 have [late replicas](late-replicas.md#tests), and those from 600,000 on [defer repairs](late-repairs.md#tests).

## How the checks avoid trusting the product

- They read transactions, packets, progress events and disks. A job's own status is only compared with them.
- Every fault ends, so a job must commit the bytes of a fault-free one-segment run, unless it was cancelled.
  The timeout is below the coordinator's progress timeout, so a deadlock cannot hide behind a restart.
- Overlapping failures are counted from the injected faults, each until its repair. A restart of training
  with fewer failures than replicas is a violation.
- Fencing is invisible from outside. The network therefore overwrites the rows of every packet from an older
  generation, and a replica that uses them causes a digest mismatch.
- Planted bugs need no switch in the product: each changes packets, disks or the store. The six are no
  fencing, no lag rule, no fsync, no lease, no digest comparison and no term check. Each was caught within
  the first six seeds; four of them use faults that are chosen for the bug.

## Bugs found

| Bug | Effect | Found by |
|---|---|---|
| Workers stayed with a deposed leader that still answered heartbeats | The new leader dropped healthy replicas or restarted | Seeds |
| Workers were released before the end of the job had committed | A leader change at that moment lost every replica | Seeds |
| The ring had only as many nodes as segments | A grid below 3, or an attempt that started on few workers, never had three replicas | Seeds |
| The only copy of a final shard was damaged | The job waited for the 10 min progress timeout | Seeds |
| A spare replaced its newest pass with an older one from a new leader | The leader asked for the newer pass until the progress timeout | 1 seed in 12,000 |
| A pass without sub-epochs counted as d repeated ones | `max_sub_epochs_repeated` was d after one failure | Reading, then seeds |
| Unreachable replicas were dropped while a whole segment was unreachable | A partition left single replicas | Logs of failing seeds |
| An idle worker kept packets of a run that never started | Memory until the next job | Reading, after one seed retained rows; not reproduced |
| A checkpoint waited for a replica that joined during its pass | No checkpoint for 5 min | Reading; 757 checkpoints in 400 seeds before, 767 after |
| The stored pass of a checkpoint was lost after ingest | The job waited for the progress timeout | Reading |
| Each planned generation voided the snapshots in transit | 109 of 3,578 snapshots were wasted in 1,000 seeds, and 3 of 3,365 after the fix | Reading |

Of the first 1,600 seeds, 36 failed. Each bug has a regression case.

Seed 30192 later found a hang in the movement of ingest slots. A segment's only replica was cut off with a reply to a
ratings request in transit, and another worker began to rebuild the segment. The reply then reached a standby, which
became `JOINING` and requested a snapshot from an owner that had no replica yet. The request was dropped, and the
coordinator withheld every further generation for that snapshot. Ratings never change, so their replies had been exempt
from fencing; a member now ignores those from before its `since_generation`. The regression case is
`AStandbyIgnoresAStaleRatingsReplyWhileItsSegmentIsRebuilt`.

The regression cases began as ranges of seeds, but any change of the protocol changes what a seed does. The planted bug "no
lease" went from seed 22 to 41, 161 and then none in ten minutes of searching. Now a case is either a script that waits
for a state of the job, or it runs seeds until a named path has been reached often enough and fails if none does.

The checks were wrong three times. They forgot a fault that had started between two jobs, did not credit a
promoted standby with its earlier steps, and counted promotions that a later generation had already revoked.
An independent review accepted the first two corrections. The third exempted a revoked promotion from the
bound altogether; it is now checked against the owners of earlier generations.

## Limits

- etcd and the election are a model, and so is the transport. Tasks are atomic, so data races and the
  detection of stragglers are out of reach.
- A row's bit is flipped only while all replicas are healthy: a comparison cannot find it if the intact
  replicas fail too.
- `max_sub_epochs_repeated` must be at least what the trace shows, and may be 1 after any failure of a member.

## Runs

Seeds 0-9999 passed after the last fix, in 170 s on 8 cores of a shared machine. The default set (240 seeds,
the regression cases and the planted bugs) takes 40 s of CPU time.

Seeds 0-319 ran under ASan and UBSan without a report, on a build from before the progress channel and the
last fix. That build needs `-O0`, since the kernel had not compiled at `-O2` after 10 minutes, and
`ASAN_OPTIONS=detect_container_overflow=0`, since libprotobuf is not instrumented.

The test prints how many seeds reached each path. Of the 10,000, every kind of fault and every trigger
occurred in at least 267, and:

| Path | Seeds |
|---|---|
| Promotion of a standby; one that repeats a sub-epoch | 4,531; 939 |
| Snapshot at a barrier; in mid-pass | 3,493; 2,721 |
| Rows of an older generation arrive | 2,224 |
| Request to a deposed leader | 1,674 |
| Restart beyond the tolerated failures; after a digest mismatch | 1,280; 490 |
| Restart from a checkpoint | 401 |
| Crash with a lost disk; with an old disk | 4,406; 286 |
| Training at the end of a lease | 102 |
| More than 32 segments, so that rows need relays | 89 |
| Final shards saved again | 6 |
