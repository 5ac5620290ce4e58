# A gated job that shortened its window exceeded the memory limit

**Found by** an independent tester (a language model). A worker reached 270 MiB at a limit of 200, for a job that needs 115 without the gate.

**Cause.** The [gate needs expired rows](gate-skips-expired-rows.md) only for the compared users, but ingest kept those of all users, since the sample is chosen later.

**Fix.** The sample is the users with the smallest hashes, so a bound on the hash selects its start in advance. The version's row counts give the bound at which 1.5M expired pairs remain.
Readers drop the other expired rows, and only users below the bound are compared. Days that the version did not have are no longer read, nor are ratings without times.

**Cost.** The comparison can have fewer users, and so more noise. With under 100, it does without expired rows. The job's own metric is unchanged.
The bound is too high if the expired days have gained many rows since the version read them.

**Test.** The three tests of expired rows and days in `tests/cluster/test_validation_memory.py`.
