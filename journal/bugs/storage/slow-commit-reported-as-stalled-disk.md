# A slow commit was reported as a stalled disk

**Found by** the night of 400M users on 64 machines.

**Symptom.** A disk that wrote its 6 GB of shards at 190 MB/s was reported as `disk stalled`, and the job advised deleting models.

**Cause.** All writes went to the executor at once, so a read waited behind them. Its timeout followed the bytes that remained, and so fell below the time that it had already waited.
The advice was the same for every fault.

**Fix.** Writes wait in the store's own queue and leave a thread to reads. The timeout follows the most bytes that were outstanding during the wait. Only a full disk gets the advice.

**Cost.** Three writes run at once instead of four.

**Tests.** `BlobStoreTest.ALongQueueOfWritesDelaysNoReadAndIsNoFault`, `BlobStoreTest.AWriteBehindManySlowReadsIsNoFault` and `BlobSlowDiskTest.OnlyAFullDiskGetsTheAdviceToDeleteModels`.
