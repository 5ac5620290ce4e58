# A rolling restart failed a job that fits

Found by an independent tester (a language model).

**Symptom.** A job needed the memory of all eight workers, which restarted one at a time. It failed with "not enough memory" after 13 s instead of waiting for 5 minutes.

**Cause.** A second memory failure on as few workers was taken as proof that the wait had expired. But an attempt that started on eight had lost one before its ingest.

**Fix.** The stored state says whether the attempt started because the wait had expired. The cost is one more field.

**Test.** `WorkerShortage.ALossBeforeTheIngestDoesNotEndTheWait`.
