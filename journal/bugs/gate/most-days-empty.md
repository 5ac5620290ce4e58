# A job that had lost most of its days passed the gate

**Found by** an independent tester (a language model). Eight nearly empty days failed a job, but 23 of 28 did not, and neither did a ratings input without any row in the window.

**Cause.** "Nearly empty" was relative to the job's own median day, and an input without counts was taken for one without times.

**Fix.** A day is compared only with the same day of the previous version, and the job's options say whether the ratings have times.

**Cost.** A deliberate sample of under 1% of the rows needs `--allow-empty-days` once.

**Test.** `test_a_job_that_lost_most_days_fails` in `tests/cluster/test_large_damage.py`.
