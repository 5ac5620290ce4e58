# A restoration forgot the known items of absent workers

Found by an independent tester (a language model). All workers stop with intact disks. One starts, and the others follow 18 s later. The version is restored from
its publication meanwhile, and loses its known items and trained pairs, although their holders return. `model publish --top-k` then fails, and the next gated job
skips `regression` with a warning: it committed a model that it had refused before. After 3 s instead of 18, nothing is lost.

**Cause.** `VersionCatalog::ReplaceShards` took a blob without a running holder for a lost one, 10 s after the first worker has started.

| Option | Cost |
|---|---|
| Delay a restoration that no reader has requested | A job or an export at that time still loses the blobs |
| Keep the digests | After a real loss, `under_replicated` stays above 0, and the next gated job waits a minute |
| **Keep them while a worker is absent, and forget them once each has reported its blobs or been removed** | The same costs, until the absent workers' records expire or are removed |

**The first fix left a window**, which its own test hit once in CI. It asked whether any inventory was partly reported, and a worker that has a session but is still listing its disk has reported no part.
The version then forgot blobs that were about to be reported. Now the workers that have reported a whole inventory are counted, so silence is never evidence of a loss.

**Tests.** `test_a_version_keeps_its_known_items_if_their_holders_return_late` and `ARestoredVersionKeepsTrainedPairsUntilEveryDiskIsListed`.
