# A crash in ingest or a lost disk made a night read every day again

**Found by** [a run on eight machines](../../measurements/where-the-time-goes.md), where a crash in ingest took a night from 124 to 244 s, and by a tester (a language model).

**Cause.** A snapshot had one copy, and its users are spread over all files.

**Fix.** A snapshot's label names two holders: the worker on which its slot started, and a neighbour on another host. While no job runs, a worker offers its snapshots to their other holders
every 2 s, and one that lacks a snapshot copies it, one part at a time. So a worker that returns with an empty disk also gets its own back, and the coordinator stores nothing.

- A job cancels a copy under way, and reads only a copy's header unless a source is lost. The copy's holder then sends it, or runs the lost slot itself.
- A copy is an entry of its dataset, so it is deleted with its version. It is evicted before any own snapshot.
- A copy is replaced only by a newer copy. A worker that loses its new snapshot before the commit thus leaves the previous night's.

| Option | Why not |
|---|---|
| Copy during the job, or send each new day to both holders | 4 GB or a second merge on every worker in a clean night |
| The coordinator orders the copies, as for suspended jobs | It would need an inventory of snapshots and of free space, and the slot of each |
| Parity over k snapshots | A k-th of the space, but a restoration reads k snapshots over one link |

**Measurements.** Four workers of one thread on three CPUs of a machine with a load average of 60 to 100, with 26 generated days at rank 16 and one epoch. Ingest is over 60% of such a night, against 32% at full size.
The builds alternated, and the later one has other changes too. A worker is killed in ingest and its disk is erased. Every night with a fault reused 0 days before, and 25 after.

| Seconds of the job | 100,000 users, before | After | 500,000 users, before | After |
|---|---|---|---|---|
| A clean night | 1.4, 1.7, 2.0 | 1.4, 1.9, 2.1 | 4.7 | 5.9 |
| The worker returns at once | 2.8, 2.7, 3.6 | 1.9, 2.6, 3.3 | 10.3 | 7.4 |
| The next night, which is clean | 1.6, 2.0, 2.4 | 1.2, 1.9, 2.3 | 5.7 | 5.5 |
| The worker never returns | 3.5, 3.9, 4.8 | 2.8, 3.6, 3.8 | 11.6 | 7.9 |

The copies double the snapshots' 195 MB, and take about 0.8 CPU seconds between the jobs. The larger night still takes 1.3 to 1.4 times as long with a fault, so **the aim of 1.2 is not shown**.
At full size, the copy of 4 GB needs 32 s between two hosts at 125 MB/s, unless its holder runs the slot. That was not measured.

**Limits.** Jobs that follow each other at once make no copies. A disk needs 4/3 of the space of both snapshots beside its versions, so 24 GB have room for two of 4.5 GB with one version of 7 GB, and not with two.

**Tests.** `CachedNightTest.*`, `PartitionCacheTest.ACopyIsLoadedOnlyInPlaceOfALostSnapshot`, `SnapshotStoreTest.ACopy*` and `AttemptControllerTest.ALostSlotSoonMovesToTheCopyOfItsSnapshot`.

## At full size there was no copy

On [64 machines](../../measurements/where-the-time-goes.md) a night with a lost worker still read all days. The causes, from the code:

| Cause | Fix |
|---|---|
| A copy could not evict the segments of its own dataset, and the cache had half of the space: 12 GB against 9.5 | A copy evicts any segments except a suspended job's. Snapshots and copies may take three quarters. A worker logs each copy, or why it has no room |
| Each part of 4 to 8 MB was read, sent and synced before the next was requested: about 70 s for 4 GB (calculated) | Four parts are requested at once, so the link sets the time |
| The holder was the next worker, which has no replica of the slot's segment, so that segment was built there and then moved away | The holder is the preceding worker, its first standby. |
| A silent worker was awaited twice: for half of its loss, and then for its return | The silence counts towards the second timeout |
| A worker's first slot did not know that a second had joined it. At the memory limit it would have failed the job, or repeated the ingest without the cache | Either slot ends the attempt, and the next one divides the users evenly |
| The memory guard did not cover the load of a snapshot, so a second slot could exceed the limit by its size | Each part is checked. The snapshot is kept for the next attempt |
| After any move of a slot, no [blocks were sent early](../../design/segment-copies.md), since the parts of two hosts could have mixed | Their keys name the slot's generation. Only a worker with two slots gets none |

`kMoveCost` rose from 0.6 to 1.2 nights of training, since training now takes about half as long and moving the caches does not.

**Tests.** `SnapshotStoreTest.ACopyTakesTheSpaceOfItsDatasetsSegments`, `SnapshotStoreTest.IsNeitherLoadedNorDeletedAtTheMemoryLimit`, `EarlyBlocks.AreAlsoSentAfterAWorkerHasRestartedDuringIngest`,
`CachedNightTest.ASlotThatLacksMemoryBesideALaterSlotCostsNoCachedDay`, `CachedNightTest.AStandbyOfTheSlotsSegmentHasTheCopy`, `CachedNightTest.SeveralPartsOfACopyAreUnderWayAtOnce` and `AttemptControllerTest.ALostSlotDoesNotWaitAgainForAWorkerThatWasSilent`.

## On 128 machines

With 750M users, two versions on the disks left 1% too little room for the copies. After the older one's deletion they took 48 s. A worker was then killed for good after the read, and a spare took its slot after 6 s.
No day was read again, but the spare received the 4.7 GB from one host at 80 MB/s, for 64 s. Ingest took 131 s instead of 49, so **the aim of 20% is missed**.

The sender was also retired as slow, since its tasks waited for that link. Ingest no longer looks for slow workers once a slot has moved (`StragglerDetectorTest.TheRecoveryOfASlotIsNoSlowness`). Training still does.

| Option, not built | Calculated effect | Obstacle |
|---|---|---|
| The copy's holder runs the slot even if there is a spare | About 10 s to load it, and 15 s for its doubled rounds | Two slots have reached 27.3 GB, about the limit. At the limit the attempt starts again, and its segment must still reach the spare |
| The snapshot travels through four workers | 16 s at 300 MB/s | Bundles need routes, and a relay's failure a recovery |
| Four holders keep a quarter each | The same, and faster copies | The plan's sources must be divided, and any of five disks then costs a part |

## With `--keep-versions 1`

A disk that was lost during training cost the next night a full read: the new snapshot had no copy yet, and the previous one's was deleted with its version. That copy cannot simply stay, since it has the expired day's users.

**Fix.** A holder keeps such a copy for 4 s, or until the new snapshot is offered. Otherwise it loads the copy, deletes its files, drops the rows of all partitions that its own new snapshot lacks, and stores the rest under the new dataset.
The worker gets that back like any snapshot, and the next night reads one more day for its users. A night without a loss trims nothing.

| Option | Why not |
|---|---|
| Copy during training | 4 GB more on a night's 8.6, and a loss in the first half of training would still have no copy |
| Trim during the job | On one thread it would not end before the commit, and the holder then has a fourth replica in memory |
| Read the input again between jobs | All workers would read all days for one slot |

**Open.** The copy is deleted instead if the two jobs exclude different users, which the holder cannot identify after the job (`KnownIssueCacheTest`), or if another job starts within those seconds. On 24 GB the new snapshot has evicted it anyway.

**Tests.** `OnlyVersionTest.*`.
