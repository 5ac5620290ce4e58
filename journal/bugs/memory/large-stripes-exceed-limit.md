# A version with large stripes exceeded a worker's memory limit

**Found by** an independent tester (a language model). At a limit of 256 MiB, a version with `--grid-size 3` took 594 MiB to import, and 710 as the warm start
of a small job. A publication and the gate's comparison had the same fault.

**Cause.** Only a job's own size was estimated. A worker handled four shards at once in a transfer, and one per thread in ingest, each in up to four
copies. Ingest also receives all rows of the version that hash to its stripes, whether or not the job has their ids.

**Fix.** The stored version's size is counted wherever its shards are used, and the copies are gone.

- A transfer's task carries the memory that the largest stripe needs, and goes to a worker with that limit if there is one. The worker starts it when
  its measured memory leaves room. It refuses with the amount at once if the limit is too low, and [waits for a job](../publishing/long-job-fails-publication.md).
- A job's estimate includes one shard and the received rows of its warm start and baseline. Further shards are fetched concurrently only into spare memory.

A wrong guess was that the gate sends only as many users as it samples. It sends all users in the sample's range of hashes, which is all of them for a small job.
Reusing the send buffers also failed: each stripe's buffer grew to the whole batch, 190 MiB in total.

**Cost.** An import, publication or job that used to succeed by exceeding the limit is refused until the limit is raised. A publication may wait for a job.

**Limits.** One shard is still held whole.

**Tests.** `test_each_use_of_large_shards_fits_the_named_limit` in `tests/cluster/test_shard_memory.py`, and `test_a_version_with_large_stripes`.
