# Open: a restart waits for a checkpoint that only isolated workers hold

Found by a developer (a language model), in the simulator.

**Symptom.** Just after a checkpoint, three neighbours of nine workers lost their links to the others, but not to the meta nodes. The job restarted on the other six, and
made no progress until the links returned after 800 s.

**Cause** (from the log and the code). A shard counts as readable if any live worker has it, even one that is excluded for broken links. So the restart selects that
checkpoint, and the workers that cannot fetch it are excluded as blocked.

**Fix.** Open, and not attempted. Ignoring the copies of excluded workers is not enough, since exclusions expire while the job waits for the checkpoint.

**Test.** `WorkerRestart.AJobCommitsWithThreeIsolatedNeighbours`, which is expected to fail.
