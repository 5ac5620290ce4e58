# A gated job that fits was refused

**Found by** an independent tester (a language model). One worker with 1.2M users and `--validation-fraction 0.001` asked for 714 MiB, and peaked at about 460.

**Cause.** If few users have validation rows, the sample spans all hashes, so ingest received the rows of all of the version's users. `EstimateVersionShuffleBytes` adds the job's own rows,
which ingest builds only for a warm start or a checkpoint.

**Fix.** Ingest sends the rows of the sampled users alone. Of the other users in that range of hashes it sends the ids, which the count of known users needs.
Dropping the job's rows from the estimate was rejected: an ingest that resumes a checkpoint holds them.

**Cost.** A binary search per user in the range.

**Test.** `test_a_gated_job_with_few_validation_users_commits_if_it_fits` in `tests/cluster/test_shard_memory.py`.
