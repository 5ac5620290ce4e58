# Copying, scrubbing and serving a shard exceeded the memory limit

**Found by** an independent tester (a language model). With `--replicas 1`, `--grid-size 4` and frequent checkpoints, workers took 566 to 580 MiB at a
limit of 480 in three of five runs.

**Cause.** Each upload, incoming copy, scrub and HTTP download held a whole shard in memory, and the estimate includes none of them. The second upload that
[a slow receiver](../storage/slow-receiver-blocks-uploads.md) required made that visible.

**Fix.** All four work in chunks. A receiver requests one chunk of 1 to 8 MiB at a time, appends it to a temporary file, and verifies that file before
its rename. After a mismatch, it asks the senders to verify their copies. After a failed write, the disk's fault lasts until a probe of the blob's size succeeds.

Adding shards to the estimate was rejected: a worker also repairs and serves other versions, whose shards have any size.

**Cost.** The blob protocol has changed. An incoming copy is read back once. An HTTP response over 1 MiB reads the shard twice: once for the status, and once
while it is sent, with its last part withheld until the digest matches. A query by id still decodes the ids of one side. The cost in speed was not measured.

**Tests.** `test_repair_and_reads_of_a_shard_that_exceeds_the_limit` in `tests/cluster/test_shard_memory.py`, and `BlobTransferMemoryTest.*`.
