# A commit's timeout ignored its progress

**Found by** independent testers (language models).

**Symptom.** A commit on slow disks restarted the job after 600 s although copies kept arriving. A commit that was blocked never timed out, and had no `waiting_reason`.

**Cause.** Each new placement counted as progress, and a new copy did not. An isolated worker causes a placement each time it is excluded or readmitted.

**Fix.** A commit progresses when a node holds more of its blobs than ever before, which can happen only finitely often. Placements do not count. After 30 s without progress the status has a reason.

**Cost.** The leader counts the commit's copies every 2 s.

**Tests.** `SlowCommit.*` in `tests/simulation/isolated_node_test.cc`, and `FullDiskTest.ACommitTimesOutAlthoughAnIsolatedWorkerChangesThePlacement`.
