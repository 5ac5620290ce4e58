# One worker's missing mount, or throttling, failed a job with a list

**Found by** an independent tester, a language model.

**Symptom.** A job with `--exclude-user-file` failed if one worker lacked the mount, or after 30 s of `503 SlowDown`. A publication failed, or was refused, if one worker lacked the mount of its restrictions.

**Cause.** The reader called every I/O error invalid input, and the read monitor did not count its requests. For a transfer, "not found" was final, and one worker's check decided.

**Fix.** A list has the error codes and the monitoring of the log. A restriction that is not found is read again by another worker, and a second worker confirms the refusal of a request.

**Cost.** A restriction that disappears after the check fails its publication after five attempts instead of one.

**Test.** `test_one_worker_lacks_the_mount_of_the_lists`, `test_a_job_outlasts_throttling`.
