# A job and a publication or import together exceeded the memory limit

**Found by** a developer (a language model). Three queued publishing jobs peaked at 620 MiB under a limit of 580.

**Cause.** A transfer's task started when the measured memory left room, and a job that started next was admitted against the whole limit.

**Fix.** An attempt that starts during a transfer gets the limit less what the transfer's tasks can take on one worker. If it lacks memory, it ends, and the job waits for
the transfer. So a job that fits does not wait, even if the transfer hangs. In the other order, the transfer
[waits only if both may not fit](transfer-waits-for-ingest.md). Transfers of up to 16 MiB per worker are exempt from both rules.

**Cost.** A job near the limit takes an extra attempt. It assumes that a worker runs four of the transfer's tasks.

**Limit.** From reading: the replicas that a worker takes beyond its reserved ones, after failures, do not count a transfer's memory.

**Tests.** `TransferMemoryTest.AJobThatFits*`. A test of the peak on real processes passed without the fix too, so it was dropped.
