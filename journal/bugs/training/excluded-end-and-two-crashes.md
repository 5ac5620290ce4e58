# An exclusion during ingest cost the third replica

Found by the simulator, in seed 1,600,546.

**Symptom.** Among three workers, one lost a link during ingest. Later it and a second worker crashed, and training restarted although only two workers had failed. No answer was wrong.

**Cause.** The packets of ingest take no [detours](excluded-peer-loses-replica.md), so one end of the link was excluded, here the healthy one. The exclusion lasted into training,
which started with two replicas, one of them on the faulty worker.

**Fix.** If too few workers are healthy for all replicas, an exclusion for a single link ends once ingest is over and a forwarder exists, and the link gets a detour. The first pass waits for the copy.
If a segment must be ingested again, a stall on that link counts again. Clusters with enough other workers are unchanged.

| Other option | Objection |
|---|---|
| The first pass waits until the exclusion expires | A link that stays broken is excluded again, for twice as long |
| End the exclusion at the first pass | Training would still start with two replicas |
| Count the link as a third failure in the checker | One faulty worker would again cost two replicas |

**Test.** `Epochs/Detour.ReplacesAnExclusionOfIngestBeforeTheFirstPass`.
