# An old or empty catalog gave a job the id of another

Found by a developer (a language model) in the [fix for lost writes](catalog-rollback.md). After a backup was restored while the workers were down, the
next job got a lost job's id. So did a job in an [accidental catalog](accidental-catalog-accepts-job.md). A client could then read another job's outcome as
its own. Transfers had the same fault.

**Cause.** The id was a counter, and only the workers can show that it has gone back.

**Fix.** The counter alone is the id only while all configured workers and all in service, and at least one, have accepted the catalog. Otherwise the time in milliseconds is
appended. Ids in a healthy cluster thus keep their form. Requiring three workers also covered an accidental catalog beside one or two empty workers, but changed
every id of a small cluster.

**Cost.** Such ids are longer, and they rely on the leader's clock. An id can still repeat if no live worker has stored the lost counter, because all have
new disks or stopped within moments of that submission.

**Test.** `test_a_backup_that_is_restored_without_workers_reuses_no_job_id`.
