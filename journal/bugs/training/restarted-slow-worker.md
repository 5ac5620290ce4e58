# A replaced slow worker that restarted was not replaced again

Found by an independent tester (a language model).

**Symptom.** One of four workers had a 4 Mbit/s link and was replaced. After its restart, the job fell from 6 or 7 epochs/s to below 1, and stayed there.

**Cause.** `StragglerDetector` limits the hosts that it gives up without a spare. The new process filled the vacancy, but the count of vacancies never decreased.

**Fix.** The first status from a new process of a retired worker lowers the count by one. A replacement still requires enough hosts for all replicas.

**Cost.** Each restart of a slow worker causes one more replacement.

**Test.** `SlowWorker.IsReplacedAgainAfterItsOwnRestart` in `tests/simulation/slow_worker_test.cc`.
