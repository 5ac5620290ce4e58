# A stalled disk of three workers blocks ingest

Found by an independent tester, a language model.

**Symptom.** The shared disk of a host with three workers stalled while their ingest spilled. They were `faulty` within about 20 s, but ingest stood still for the 150 s of the observation. By the code, the progress timeout of 10 minutes ends it. A single such worker is excluded after 60 s.

**Cause.** `SlotPlanner::IsLost` keeps the slot of a retiring worker, and `DetectBlockedWorkers` ignores more than two blocked workers, even faulty ones on one host.

**Fix.** [Blocked workers count by host](../../design/faulty-machines.md), and those with failing disks are excluded however many there are. The waiting reason names one.

**Cost.** None. The job still waits 60 s, as for a single worker.

**Test.** `StalledHostTest.IngestContinuesWithoutTheWorkersOfAStalledDisk`. The simulator does not spill, so the test stalls the workers' tasks together with their disk.
