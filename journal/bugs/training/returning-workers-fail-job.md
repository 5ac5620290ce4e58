# A job failed when the workers that it waited for returned

Found by an independent tester (a language model).

**Symptom.** The input had changed, and a job waited for three workers with its stored segments. They returned together, and the job failed for its changed input.

**Cause.** `PlanResumption` ended the wait once it had as many workers as the ingest had. It counted workers that had not yet listed their segments, and spares.

**Fix.** The wait ends early only when every worker of the cluster has listed its segments.

**Cost.** If a segment is lost, the input has changed and any worker is missing, the job fails only after 5 minutes.

**Tests.** `WaitsForTheListsOfReturnedWorkers` and `WorkersWithoutSegmentsDoNotEndTheWait` in `RestorePlannerTest`.
