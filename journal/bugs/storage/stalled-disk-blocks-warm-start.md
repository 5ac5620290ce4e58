# One hung disk blocked a warm start

**Found by** an independent tester (a language model).

**Symptom.** The job stayed `ingesting` until its deadline.

**Cause.** The worker fetched its shards from a peer, but verified the reply on the disk executor, whose threads all hung. Restarts from a checkpoint fetched in the same way.

**Fix.** A job's fetches are verified on the compute threads, so they need no local disk.

**Cost.** None that was measured.

**Test.** `StalledDisk.DoesNotBlockAWarmStartOrALoadOfStoredSegments`.
