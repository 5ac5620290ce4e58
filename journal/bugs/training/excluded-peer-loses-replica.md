# Failing links and one other crash lose a segment (open)

Found by the simulator (seed 201009 at commit 12d258cb).

**Symptom.** On four workers, one worker lost its links in sequence. A second worker crashed during the repair, and the first crashed after its links had recovered. Training restarted after two failed workers, with three replicas.

**Cause.**
1. The first broken link does not tell which end is faulty, and the healthy end is excluded. Its replica is dropped at once, since the segment has two others in sync.
2. The faulty worker is now the owner, so the replacement cannot copy from it.
3. The faulty worker is excluded, and the other replica crashes before its copy has finished.
4. The last replica is on an excluded worker, so no copy starts until the exclusion ends, even if the links have recovered.

The checker counts an excluded peer as a failure only if a fault breaks a single link (`FailureTracker::AddOnlyLinkFailure`), so it does not here.

**Options.** None was built or measured.

| Option | Objection |
|---|---|
| Copy the ratings from any reachable replica | The rows and the confirmation still come from the owner, so the replacement does not get in sync |
| End the exclusion of a worker that has a segment's last replica | It shortens step 4 only if the links have recovered |
| Keep a replica that is excluded for a broken link until its replacement is in sync | It removes step 1. But a [retained replica](healthy-replicas-dropped.md) stays in sync only because training waits, so every broken link would stop the job for the copy of a segment |
| Keep the dropped replica as a stale copy to restart the segment from | It needs the other segments' rows of the same sub-epoch, which no longer exist |

**Test.** `ReplicaRetention.ExpectedFailureFailingLinksAndOneOtherCrashLoseNoSegment`. Its script gave this violation with each of the seeds 0 to 11.
