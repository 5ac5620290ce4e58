# A restored version lost its trained pairs for good

**Found by** an independent tester, a language model.

**Symptom.** After all workers had been given up, as the manual allows, a rollback's `publish --top-k` failed and the next job skipped `regression`.
Workers that ran for 20 s on empty mount points caused the same, although their volumes then returned intact.

**Cause.** No publication had the pairs. The restorer also took an empty inventory of every known worker as proof that they were gone, and removed them from the manifest.

**Fix.** A publication under a `{version}` root writes the version's pair blobs, as they are, to `ROOT/.dsgd-pairs-NAME` before its commit point. A restoration reads
the missing ones back and checks their digests, also if no shard is missing. Retention deletes them with `ROOT/NAME`.
`ForgetKnownItems` is gone: the manifest never changes for an absence. The pairs of a restored version have an optional reference, which protects any copy that returns,
and counts as no missing copy meanwhile, so a publication of 0.6.0 blocks no drain.

| Option | Why not |
|---|---|
| A hidden directory inside the model directory | A reader that copies the directory would receive users' histories, and a publication would no longer equal an export |
| Pairs beside fixed locations too | Nothing would ever delete them, and a prefix on S3 need not allow a sibling |
| A longer wait before forgetting | Any timeout is wrong for a later mount |

A version that was restored from a publication without pairs skips `regression`, as an import does. Failing it instead, as was tried, failed every night of a site that gives up its workers:
the failed night published nothing, and a fixed location never gets pairs.

**Cost.** A publication writes up to 64 MiB more, or all pairs if its job had `--publish-top-k`. A job whose baseline has lost its pairs now waits a minute for them.

**Tests.** `RestorationTest.TheGateComparesWithTheTrainedPairsOfThePublication`, `TrainedPairsReturnWithLateVolumes` and their neighbours;
`test_a_rollback_gets_its_top_k_and_retention_deletes_the_pairs`, locally and on S3.
