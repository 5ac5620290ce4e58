# Publishing a version without copies blocked all transfers

**Found by** an independent tester (a language model).

**How it showed.** After `model publish` of a version whose disks were lost, every other publication and import waited for 600 s.

**Cause.** Transfers run one at a time, and a worker waits for a shard until the transfer times out.

**Fix.** After 10 s without a copy of a shard, the publication moves to the end of the queue. It still fails only after 600 s, now with the cause: failing at
once would turn a restart of three workers into a failed publication. If a later request has published to its location meanwhile, it does not replace that.

**Cost.** Each such publication delays the others by 10 s.

**Test.** `test_a_publication_without_copies_does_not_block_other_transfers` in `tests/cluster/test_publication_retries.py`.
