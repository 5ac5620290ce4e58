# Failing links and one other crash lost a segment

Found by the simulator (seed 201009 at commit 12d258cb).

**Symptom.** On four workers, one worker lost its links in sequence. A second worker crashed during the repair, and the first crashed after its links had recovered. Training restarted after two failed workers, with three replicas.

**Cause.** The first broken link does not tell which end is faulty. The healthy end was excluded and lost its replica, and its replacement could not copy from the faulty worker. So one fault removed two replicas.

**Fix.** A worker loses its replicas only when it is known to be faulty. Until then a broken link gets a **detour**: the placement names a third worker, which forwards the messages of both ends (`src/coordinator/run/detours.h`).

- Two faulty workers break at most two links of a healthy one, so a third broken link excludes a worker.
- A detour changes only with a generation, which repeats what was in transit. Ratings and snapshots are not repeated, so unfinished replicas at its ends start again.
- One end is still excluded if no worker reaches both ends, and during ingest. Neither loses a segment: in the first case it [keeps its unreachable replicas](healthy-replicas-dropped.md), and in the second it [returns before the first pass](excluded-end-and-two-crashes.md) if the job needs it.

A broken link now costs no copy of a segment. The forwarder carries that link's bytes in addition to its own, and holds what the second hop has not delivered.

| Other option | Objection |
|---|---|
| Copy the ratings from any reachable replica | The rows and the confirmation still come from the owner, so the replacement does not get in sync |
| End the exclusion of a worker that has a segment's last replica | It helps only if the links have recovered |
| Keep an excluded replica until its replacement is in sync | It stays in sync only because training waits, so every broken link would stop the job for the copy of three segments |
| Keep the dropped replica as a stale copy to restart the segment from | It needs the other segments' rows of the same sub-epoch, which no longer exist |

**Tests.** `ReplicaRetention.FailingLinksAndOneOtherCrashLoseNoSegment` and `Epochs/Detour.*`.
