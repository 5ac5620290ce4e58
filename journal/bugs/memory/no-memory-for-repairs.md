# Near the memory limit, a lost worker is never repaired

Admitted in the documents of 0.6.0. **Open for a model's first job.**

**Symptom.** If a worker's memory holds three replicas but not four, three segments keep two replicas after the loss of a worker. Two later crashes can then repeat every epoch.

**Cause.** The only reserve for repairs was a fourth replica on every worker, a third of its memory, and admission had made that optional.

**Fix.** If the workers that survive two losses could not hold all replicas, up to two become spares (`AddSparesForRepairs`). On 40 workers that takes 5% more memory and training time instead of 33% more memory.
No job is refused: one that does not fit with spares runs without them, and one whose estimate was too low ingests again on all workers.

**What remains.** The segments are planned before ingest, from the size of the previous version or attempt, so a first job has no spares. Neither has a job within one spare's share of the limit.
Their failure counts, and `under_replicated` shows it, until a worker returns or is added.

| Option for those | Why not |
|---|---|
| Ingest again with spares once the size is known | It doubles the ingest of a job without any fault, and near the limit there is no cache of partitions |
| Suspend after a loss, and divide the data among the survivors | A whole ingest, and the first pass after a checkpoint needs more memory than three replicas have |
| A checkpoint after every epoch while a segment has two replicas | It still loses an epoch, and costs a commit each time |

**Tests.** `WorkerShortage.AJobWithoutMemoryForAFourthReplicaKeepsSparesForRepairs`, and `KnownIssue.TheFirstJobOfAModelKeepsNoSparesForRepairs`. In a scan of that scenario, the job ran from 1.3 MB per worker and held a fourth replica from 1.7 MB;
at the three limits between, the first job restarted and the second did not.
