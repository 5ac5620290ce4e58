# An upgrade failed a running job whose input was unchanged

**Found by** an independent tester (a language model). A job of 0.4.0 with `--with-ratings` and `--neutral-rating 3` failed after the upgrade with "the input has changed".

**Cause.** The upgrade discarded the training but kept the content digest and the fingerprint. Both depend on the release: on the rows that it reads and
the files that it selects. The fix of an [earlier trigger](../gate/expired-day-deleted-during-job.md) had only made the two releases agree in that case.

**Fix.** The upgrade discards the content digest. A different fingerprint fails the job only if the storage confirms a change: a listed file or one of its
local directories has changed since the job started. Discarding the fingerprint too would have hidden every real change.

**Cost.** One more `stat` per local file and directory in each listing. The first ingest after an upgrade misses rewrites that keep a file's size and
modification time. It then trains from epoch 0 on the current input. It also missed [deletions on S3 and changed links](upgrade-misses-deleted-objects.md).

**Test.** `tests/cluster/test_upgraded_input.py`.
