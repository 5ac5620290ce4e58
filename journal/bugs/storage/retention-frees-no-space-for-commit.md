# A job never committed on disks that its retention would free

Known in 0.6.0, and reproduced by an independent tester, a language model.

**Symptom.** With room for 2.6 versions and `--keep-versions 2`, the third job stayed `committing`.

**Cause.** Retention is part of the commit, which needs the new shards on disk.

**Fix.** If the gate has passed, the commit has stalled, and full disks leave fewer than three workers to receive a copy, the leader deletes the versions that the commit would. It never deletes the newest, and nothing if that one is unreadable.
A tester showed that the first fix deleted a small version for a much larger one, whose job then failed. Now the deleted versions must be at least as large as the shards that have no copy.
Deleting at the first full disk was rejected: other workers may have room, and the job may still be cancelled.

**Cost.** Such a night waits 30 s, the time after which a commit counts as stalled. If it then fails, as by a cancellation or its deadline, the model has one version fewer. That is an exception to "a failed job changes no version", and no early deletion can avoid it. `--keep-versions 1` still needs room for two.

**Tests.** `EarlyRetentionTest`.
