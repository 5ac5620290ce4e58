# A retried publication replaced a newer model, or was never retried

**Found by** an independent tester (a language model).

**How it showed.** Night 1's publication to `DIR` failed, and version 2 was published to `DIR/`. Repeating night 1's command put version 1 over it.
When two nights had failed and both were repeated in order, night 2 was never retried, so the older model stayed.

**Cause.** The check for a later publication compared locations as text, and compared queue positions, which a retry renews.

**Fix.** A transfer keeps the position of its first request. The worker returns the resolved location from the attempt's first step, and the leader fails
the attempt there if a later request has published to it. That also covers symbolic links, and a later request that was still queued at the retry. A `model publish`
that repairs a job's publication does not block later jobs ([details](../storage/repair-order.md)). A request that is older than a forgotten publication to a fixed location is refused.

**Cost.** A refused retry now takes one attempt, and its error replaces the original one.

**Test.** The first two tests of `tests/cluster/test_publication_retries.py`, and `TransferTest.ARetryKeepsALaterPublicationThatIsForgotten`.
