# A download stayed with a slow holder

**Found by** an independent tester (a language model). With one of three holders at 15 Mbit/s, a warm start took 88 s instead of 2.

**Cause.** Since [blobs travel in chunks](../memory/whole-blobs-in-transit.md), the timeout covered one chunk, so any source that sent a chunk in 10 s was kept.

**Fix.** After 2 s with one source, a download chooses again between two chunks. It postpones a source's reuse by 16 times the duration of its last chunk,
and takes the source whose time is earliest.

**Cost.** A download of over 2 s also tries the other holders, and loses 3 to 10 s at one that is unreachable. A blob of one chunk still waits up to 10 s for a slow holder.

**Test.** `BlobSlowLinkTest.AFetchLeavesASlowSource`.
