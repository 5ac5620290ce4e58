# A wrong input path also reported that no worker is in service

Found by an independent tester (a language model).

**Symptom.** On three healthy workers, the error named the path twice and an outage.

**Cause.** The waiting reason for excluded workers was also set once the job had failed.

**Fix.** It is set only while the job waits.

**Test.** `test_a_missing_input_is_not_reported_as_an_outage` in `tests/cluster/test_job_input.py`.
