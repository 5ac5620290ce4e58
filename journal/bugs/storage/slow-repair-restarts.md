# Repair over slow links restarted indefinitely

**Found by** an independent tester (a language model). With both holders at 30 Mbit/s, a copy that needs 43 s was missing after 270 s.

**Cause.** The coordinator counted only finished copies as progress. At the timeout it cancelled the copy and chose another target. The doubled timeout
of a target was reset before its next turn.

**Fix.** Targets report the bytes that they have received. At a timeout the coordinator still adds another target, so a slow one blocks no commit. But for each
missing copy, the target with the most bytes continues if it has advanced. A target keeps its doubled timeout until it completes a copy.

**Cost.** The added target takes a share of the holders' bandwidth. `Report` has a new field.

**Tests.** `BlobSlowLinkTest.ARepairFromSlowSourcesKeepsItsProgress`. `SlowTargetsDoNotBlockACommit` guards the replacement of slow targets.
