# Ingest waited for one worker until the deadline

**Found by** a developer (a language model), by reading. The simulator reproduced it.

**Symptom.** A worker that reached the leader but no other worker could not fetch a checkpoint's shards, and the restart waited for it.

**Cause.** Reads of the input, loads of stored segments and the links of the shuffle had timeouts. Fetches of shards and compute tasks had none, nor had the phase as a whole.

**Fix.** Each status says whether the worker is progressing, idle or blocked. If no worker has progressed for 60 s and one or two are blocked, those are excluded for twice that
time, and the timeout doubles. This applies in every phase of a job. An ingest in which no worker progresses for 10 minutes restarts, as training does.
Top-k publications already had [such a timeout](../publishing/isolated-transfer-worker.md).

**Cost.** A fetch shows progress only when it ends. So a worker whose single shard takes 60 s longer than all other work is excluded too.

**Tests.** `BlockedWorker.*` in the simulator, and `BlockedWorkerDetectorTest.*`.
