# A restored backup ran an old job again, and published it over newer models

**Found by** an independent tester (a language model), in the [fix for lost writes](catalog-rollback.md).

**How it showed.** A job that was unfinished in the backup ran again with a 13-digit version number. `latest.json` then named the older model, and the
job's `--keep-versions` deleted the newer publications.

**Cause.** The higher numbers made every new version the newest, also one of a request from before the loss.

**Fix.** Jobs and transfers that were unfinished at the loss fail, since their outcome is unknown. An earlier publication to a fixed location is not retried.

**Cost.** They must be submitted again, even if they had not run.

**Test.** `test_a_restored_backup_repeats_no_job_and_abandons_no_shard` in `tests/cluster/test_catalog_identity.py`.
