# One worker without access to S3 failed a publication

**Found by** an independent tester (a language model).

**How it showed.** One of six workers had no route to S3. The publication failed after about 445 s, although it succeeded when that worker was cut off
altogether. In the simulator, one hung write on a live worker failed a publication after 600 s.

**Cause.** All five attempts gave tasks to the same worker, and the timeout was not retried.

**Fix.** The next attempt omits a worker that reported an I/O error, or whose task was the one unfinished after 250 s without progress, as it omits an
[isolated one](isolated-transfer-worker.md). Errors in writing to a shared directory [need a majority](one-worker-without-publication-mount.md).

**Cost.** A transient error leaves a transfer with one worker fewer.

**Test.** The second of `tests/cluster/test_transfer_partitions.py`, and `TransferTest.APublicationContinuesWithoutALiveWorkerWhoseWriteHangs`.
