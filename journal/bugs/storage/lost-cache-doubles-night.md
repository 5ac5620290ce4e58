# A crash in ingest or a lost disk made a night read every day again

**Found by** [a run on eight machines](../../measurements/where-the-time-goes.md), where a crash in ingest took a night from 124 to 244 s, and by a tester (a language model).

**Cause.** A snapshot had one copy, and its users are spread over all files.

**Fix.** A snapshot's label names two holders: the worker on which its slot started, and the next one on another host. While no job runs, a worker offers its snapshots to their other holders
every 2 s, and one that lacks a snapshot copies it, one part at a time. So a worker that returns with an empty disk also gets its own back, and the coordinator stores nothing.

- A job cancels a copy under way, and reads only a copy's header unless a source is lost. The copy's holder then sends it, or runs the lost slot itself.
- A copy is an entry of its dataset, so it is deleted with its version. It is admitted within the cache's half of the free space, and evicted before any own snapshot.
- A copy is replaced only by a newer copy. A worker that loses its new snapshot before the commit thus leaves the previous night's, unless that version is deleted.

| Option | Why not |
|---|---|
| Copy during the job, or send each new day to both holders | 4 GB or a second merge on every worker in a clean night |
| The coordinator orders the copies, as for suspended jobs | It would need an inventory of snapshots and of free space, and the slot of each |
| Parity over k snapshots | A k-th of the space, but a restoration reads k snapshots over one link |

**Limits.** Jobs that follow each other at once make no copies. A disk needs twice the space of both snapshots beside its versions.

**Tests.** `CachedNightTest.*`, `PartitionCacheTest.ACopyIsLoadedOnlyInPlaceOfALostSnapshot`, `SnapshotStoreTest.ACopy*` and `AttemptControllerTest.ALostSlotSoonMovesToTheCopyOfItsSnapshot`.
