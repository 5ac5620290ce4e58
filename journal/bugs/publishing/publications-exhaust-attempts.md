# Queued publications used up a job's attempts

**Found by** an independent tester (a language model).

**Symptom.** Beside a queue of hundreds of publications, a job that fits alone gave up after 100 attempts. In a developer's reproduction, it took 31 attempts and 79 s. It now takes 2 and 5 s.

**Cause.** An attempt started between two transfers, and the next transfer, which [may start during an ingest](../memory/transfer-waits-for-ingest.md), ended it.
The job also polled for those gaps, and missed most of them.

**Fix.** Once an attempt has ended for a transfer, no large transfer starts its tasks while a later attempt allocates, from the commit of its start to the end of its first pass.
The end of a transfer wakes the job, so it precedes the next one. A transfer that only waits does not explain a lack of memory, so a job that does not fit alone fails in its second attempt.

**Cost.** The queued transfers wait for that job's ingest and first pass. A new leader may spend one more attempt.

**Limits.** From reading: a job that first lists its stored segments may wait for a second transfer, and consecutive [top-k publications](../memory/top-k-overlaps-ingest.md) all precede a job.

**Tests.** `TransferMemoryTest.*BeforeQueued*`.
