# The status page misreported which version was published

**Found by** an independent tester (a language model).

**How it showed.** After `model publish m@1` over version 2, the page still said "succeeded, version 2". A publication to an archive cleared the alert of
the failed production location. An alert stayed after its version had been deleted.

**Cause.** The page and the metric used one publication per model: that of its highest version, wherever it went.

**Fix.** The leader replays the publications of each location in order. It reports what the location serves, and its last failure until that is repaired there or
its version is deleted.

**Cost.** In `/v1/overview`, a model has the list `publications` instead of `publication`. A row shows at most three successful locations.

**Test.** `tests/cluster/test_publication_status.py`.
