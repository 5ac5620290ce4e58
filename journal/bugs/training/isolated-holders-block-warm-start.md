# Isolated holders of a shard block a warm start

Found by an independent tester (a language model).

**Symptom.** The three workers with a shard of a warm start's version reached the meta nodes but no other worker. The job stayed `ingesting` without a waiting reason,
and restarted every 10 minutes. By the code it fails after about 40 minutes; the tester stopped after 25.

**Cause.** `DirectoryView::AreReadable` counts excluded holders, and `IsCheckpointIsolated` covers only checkpoints.

**Fix.** [A meta node relays the shard](../../design/dead-workers.md#the-holders-of-a-jobs-version). Counting it as unreadable is unsafe: exclusions last for the whole ingest, so after a brief
link fault an ingest that takes over 2 minutes would fail although it had fetched the shard.

**Test.** `WorkerRestart.AWarmStartCommitsWithThreeIsolatedHolders`.
