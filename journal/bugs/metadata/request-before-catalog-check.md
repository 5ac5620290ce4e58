# A retrying client was answered before the catalog had been checked

**Found by** an independent tester (a language model), in the fixes for [empty](foreign-catalog.md) and [outdated](catalog-rollback.md) catalogs.

**How it showed.** After a restored backup, `model rollback` gave version 2 again. With empty meta volumes, `submit` was acknowledged, which also ended the
refusal of readers.

**Cause.** The leader answered before the first worker's hello, and any job made its catalog count as used.

**Fix.** It answers requests about jobs and models only once its term has settled, or a node that has run since an earlier term agrees with it, as after a
failover. The refusal lasts until the catalog has a version.

**Cost.** About 0.6 s after a start of the whole cluster. Empty disks needed [a further fix](accidental-catalog-accepts-job.md).

**Test.** `test_no_request_is_answered_from_an_empty_disk` in `tests/cluster/test_catalog_identity.py`, and
`CoordinatorTest.ANewLeaderAcceptsNoJobBeforeItHasHeardTheNodes`.
