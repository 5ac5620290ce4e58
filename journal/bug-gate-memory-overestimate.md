# Open: a gated job that fits is refused

**Found by** an independent tester (a language model). One worker with 1.2M users and `--validation-fraction 0.001` asks for 714 MiB, and peaks at about 460.

**Cause.** If few users have validation rows, the sample spans all hashes, so ingest receives all of the version's users. `EstimateVersionShuffleBytes` adds the job's own rows,
which ingest builds only for a warm start or a checkpoint.

**Fix.** Open. From the code, a job that ingests again to resume a checkpoint holds both, so dropping the term would admit jobs that cannot resume; that peak was not measured.
Ingest should instead receive only the sampled users' rows.

**Test.** `test_a_gated_job_with_few_validation_users_commits_if_it_fits` in `tests/cluster/test_gate_open_cases.py`, which is expected to fail.
