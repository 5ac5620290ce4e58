# One worker without the mount failed a publication

**Found by** an independent tester (a language model).

**How it showed.** If one worker could not write to the location, the request was refused, or all five attempts failed.

**Cause.** One worker's refusal was final. A write error excluded nobody, because it may blame the wrong worker: if the one that creates the staging directory lacks the mount, the others fail.

**Fix.** After an error in a directory, each further attempt lets every worker write a file into its staging directory. It continues, without the others, only if a majority of the hosts
succeeds, or of the workers if there is one host. If a majority fails, the next attempt omits those that succeeded. A second worker confirms every refusal of a request.

| Option | Why not |
|---|---|
| Exclude the worker that reports the error | The publication could end on the local disk of the first worker |
| Probe in the first attempt too | Every publication would wait for the slowest mount, also of a worker without a task |

**What remains.** With two hosts, neither side is a majority, so the publication fails.

**Cost.** Up to two failed attempts. A publication without an error is unchanged.

**Test.** `APublicationContinuesWithoutAnyOneWorkerThatLacksTheMount` and `APublicationFailsUnlessAMajorityCanWriteToOneDirectory` in the simulator.
