# A top-k publication and a job together exceeded the memory limit

**Found by** a developer (a language model), by reading. A test reproduced it.

**Symptom.** A worker with a limit of 1069 MiB peaked at 1360 MiB, whichever of the two was requested first.

**Cause.** The ranking took half of the limit, and the job was admitted against all of it.

**Fix.** No attempt of a job starts during a top-k publication, and no such publication starts between an attempt's ingest and the end of its first pass. The ranking then takes half of the memory
that the worker measures as unused, and at least 1/32 of the limit. A publication that has lacked a shard or a large enough worker for 10 s, or has not progressed for 50 s, does not delay jobs.
A tester broke the first version twice: a job that only waited for workers blocked the publication, and time without workers counted as a stall.

**Cost.** The second of the two waits, even if both would fit, and so do the transfers behind a publication. A job waits for all consecutive top-k publications of the queue, also when it restarts.

**Limit.** From reading: the estimate of a job that takes further replicas during a ranking, or starts beside a stalled one, does not count the ranking's buffers.

**Test.** `test_a_top_k_publication_and_an_ingest_stay_within_the_limit` and `test_a_waiting_job_does_not_delay_a_top_k_publication`.
