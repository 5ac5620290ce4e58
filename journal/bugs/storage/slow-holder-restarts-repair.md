# A repair from one slow holder kept restarting

Found by an independent tester (a language model).

**Symptom.** A shard of 38 MiB whose only holder sent at 10 Mbit/s still had one copy after 200 s.

**Cause.** Progress was reported per chunk of 8 MiB. Targets that shared the link finished none within their timeout, so they were cancelled.
The holder also sent chunks that nobody needed: to cancelled targets, and again after a download's own timeout.

**Fix.** The bytes of a partial packet count as progress, and they pause the timeout of a download that has no other source.
A node that releases its last download from a source during a chunk tells the source to stop.

Counting the bytes alone did not pass the test: each cancelled replacement still received its chunk.

**Cost.** `Transfer` has a new field. [Replacement targets](slow-repair-restarts.md) still take a share of the link.

**Tests.** `BlobSlowLinkTest.ARepairContinuesIfAChunkTakesLongerThanTheTimeouts`, which failed before. `AFetchLeavesASlowSourceWithinAChunk` guards the
timeout of a download with several sources.
