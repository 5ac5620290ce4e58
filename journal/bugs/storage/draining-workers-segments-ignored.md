# A restart ignored the stored segments of draining workers

Found by an independent tester (a language model) in the code, and reproduced on real processes.

**Symptom.** A job's input was deleted, and three of five workers stopped, were drained and returned. The job kept waiting for their segments, which fails it after 5 minutes.

**Cause.** Only the lists of healthy workers counted.

**Fix.** If the input has changed and the healthy workers cannot load every segment, workers that are reachable but out of service load too. Their replicas then move as in any drain.

**Cost.** Beside such a worker, a restart that must ingest again lists the input once more.

**Test.** `test_a_job_without_input_loads_the_segments_of_draining_workers`. Faulty workers take the same path, and have no test of their own.
