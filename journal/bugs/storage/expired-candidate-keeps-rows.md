# An expired candidate's rows stayed on the workers' disks

**Found by** two independent testers, language models.

**Symptom.** After a rollback or an import had expired a candidate, its stored segments and cached days stayed until the next job, with a user whom no version had.

**Cause.** Each request that could release a dataset had to remember to send the workers the new list, and these two did not.

**Fix.** `DatasetRetention` derives the list from the catalog four times a second, and sends it when it has changed. The calls in the requests are gone. Only the end of a job still notifies it,
since a short job can store segments between two looks.

**Cost.** A deletion reaches the workers up to 250 ms later.

**Test.** `test_an_expired_candidate_leaves_no_ratings`.
