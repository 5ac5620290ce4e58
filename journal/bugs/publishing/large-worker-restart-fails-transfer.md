# A restart of the only large worker failed a publication

**Found by** an independent tester (a language model), with limits of 2000, 256 and 256 MiB.

**Cause.** Without a large worker in service, the task went to a small one, whose refusal was final.

**Fix.** The refusal is final only if no registered worker that the transfer may use has a sufficient limit. Otherwise the transfer waits as it does for a shard without a copy:
jobs and other transfers pass it, and it fails after 10 minutes. A small worker is still asked first, since limits below 256 MiB are not enforced.

**Cost.** If the large worker never returns, the error comes 10 minutes later.

**Test.** `test_a_publication_waits_for_the_only_worker_with_enough_memory`.
