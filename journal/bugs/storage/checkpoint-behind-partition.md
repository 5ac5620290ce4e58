# A restart waited for a checkpoint that only isolated workers held

Found by a developer (a language model), in the simulator.

**Symptom.** Just after a checkpoint, three neighbours of nine workers lost their links to the others, but not to the meta nodes. The job restarted on the other six, and
made no progress until the links returned after 800 s.

**Cause.** A shard counts as readable if any live worker has it, even one that is excluded for broken links. So the timeout for an unreadable checkpoint never started.

**Fix.** While only excluded workers have a shard, an attempt without progress discards the checkpoint after 90 s, or after the checkpoint's training time up to
10 minutes. No worker is excluded as blocked meanwhile. Ignoring those copies from the start would not do, since exclusions expire between attempts.

**Cost.** The job repeats the checkpoint's epochs, even if the links return a moment later.

**Test.** `WorkerRestart.AJobCommitsWithThreeIsolatedNeighbours`.
