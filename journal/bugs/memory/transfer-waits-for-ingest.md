# A transfer waited for an ingest although both fit

**Found by** a developer (a language model), by reading. The simulator reproduced it. A slow ingest delayed the publication of a rollback.

**Cause.** [Sharing the limit](job-overlaps-transfer.md) made every large transfer wait until the job's memory could be measured.

**Fix.** While the job's size is unknown, a transfer starts if the measured memory leaves room, since ingest also measures the process. From then until the end of the first pass,
it starts if the estimate of training leaves room. If ingest or training does not fit beside a transfer that has started, the job's attempt ends and waits for it.

**Cost.** Such a job may repeat its ingest.

**Limits.** A top-k publication still waits for the first epoch, since it sizes its buffers by the unused memory.
This fix caused two bugs: [exhausted attempts](../publishing/publications-exhaust-attempts.md) and [an exceeded limit](import-during-ingest-exceeds-limit.md).

**Tests.** `TransferMemoryTest.*Ingest`.
