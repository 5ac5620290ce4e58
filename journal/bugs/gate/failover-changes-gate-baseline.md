# A failover changed the gate's baseline

**Found by** three independent testers (language models).

**Symptom.** A version was imported during a model's first job, and the leader crashed. The job reported a damaged replica and repeated all its training. A rollback before a failover changed the verdict of `max_shrinkage`.

**Cause.** The job stored its baseline only with `--max-regression`, and only if there was one. Otherwise each leader took the version that was newest at that time.

**Fix.** A job stores the number and the metadata of its baseline when it starts, or that it has none. With the metadata in the record, the version can still be deleted unless the job reads its shards.

**Cost.** One more copy of `model.json` in etcd while a job runs.

**Tests.** `test_a_failover_keeps_the_baseline_of_max_shrinkage` and `test_a_failover_adds_no_baseline_to_a_first_job`.
