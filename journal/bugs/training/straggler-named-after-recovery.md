# A recovered worker still counted as slow

**Found by** an independent tester (a language model).

**Symptom.** "Slower than the other workers" named a worker 80 s after it had recovered. In the simulator, such a worker stayed unused even after all others had crashed.

**Cause.** `is_slow` means that the job has retired the worker. A retired worker has no work, so its speed is no longer measured, but the page stated it as current. Only a lack of memory ended the retirement.

**Fix.** The job uses slow workers while fewer others are in service than a segment has replicas. A first version took them back for good, which a tester found. The page and the metric say what is known: the worker gets no new
work after a slowdown. An earlier wording, "out of this job", was false while the worker still held replicas.

**Cost.** After such failures the job may run at a slow worker's pace, with three replicas instead of two.

**Tests.** `SlowWorker.IsUsedAgainWhenTooFewOthersRemain`, `SlowWorker.IsReplacedAgainOnceTheOthersHaveReturned`, and the alarms in `tests/cluster/test_status_page.py`.
