# An unreachable worker delayed every fetch of a publication

Found by two independent testers (language models).

**Symptom.** With two of eight workers cut off from the others, a top-k publication took 121 and 153 s. With one of four losing large packets, a job and its publication took 65 and 89 s instead of 8.

**Cause.** Each download chose its first source by a hash, and waited 4 to 11 s if that one was unreachable. A ranking fetches blobs one after another, so the delay grew with their number.
Each finished fetch counted as progress, which postponed [the exclusion of the worker](../publishing/isolated-transfer-worker.md).

**Fix.** For 60 s after a peer has stalled or timed out, downloads try their other sources first. In the simulator, 58 fetches take under 15 s instead of 231.
The first case now takes 44 and 82 s, and the second 6, 6 and 40 s. A faulty worker still gets tasks, and is excluded only after 25 s in which no worker progresses.

**Cost.** A peer that has recovered serves fewer downloads for up to a minute.

**Tests.** `BlobSourceTest.*`.
