# A read that nobody needed failed a job or excluded a worker

**Found by** an independent tester (a language model).

**Symptom.** Hung reads of a cancelled job failed the next job. Workers that returned from a partition during ingest failed the attempt that ran without them, or were never used again.

**Cause.** The read monitor failed whichever run was current, and the coordinator accepted an ingest error from a worker whose slot had long moved.

**Fix.** A new run, or the end of ingest, abandons the earlier reads. One of those that hangs only has its thread replaced. An ingest error that may be local carries its generation, and counts only while the worker has had a slot since.

**Cost.** None.

**Tests.** `test_hung_reads_of_a_cancelled_job_do_not_fail_the_next_job` and `test_a_worker_whose_read_hung_during_a_partition_is_used_again`.
