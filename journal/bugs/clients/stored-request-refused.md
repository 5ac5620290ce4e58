# A stored request that a new release refuses blocked the cluster

**Found by** an independent tester (a language model).

**How it showed.** A job with a `--time-format` that 0.5.0 refuses was unfinished at the upgrade. Every request then failed, also `job cancel`.

**Cause.** A leader validated stored requests like new ones, and took a refusal for a damaged record.

**Fix.** Only that job fails, with the reason. Stored transfer locations are no longer validated when they are listed either.

**Cost.** None.

**Test.** `CoordinatorTest.AStoredRequestThatThisReleaseRefusesFailsOnlyItsJob`.
