# The status page called a recovered worker slow

**Found by** an independent tester (a language model).

**Symptom.** "Slower than the other workers" named a worker 80 s after it had recovered.

**Cause.** `is_slow` means that the job has retired the worker. A retired worker has no work, so its speed is no longer measured, but the page stated it as current.

**Fix.** The page says what is known: the worker is out of this job after a slowdown.

**Cost.** None.

**Test.** The alarms in `tests/cluster/test_status_page.py`.
