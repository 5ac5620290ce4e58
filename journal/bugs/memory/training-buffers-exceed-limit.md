# Unused buffers took a worker past its memory limit

Found by the test suite.

**Symptom.** At the lowest limit that admits a job, 405 MiB, five of nine workers peaked at 436 to 511 MiB in eight concurrent runs.

**Cause.** The buffer pool kept unused buffers of other sizes, up to the peak of those in use, and also while the final shards were encoded. The
estimate includes neither.

**Fix.** An allocation frees unused buffers instead of raising the peak, and the final shards release them as checkpoints do. The same runs then peaked at
443 MiB at most, and six stayed below the limit. A wrong guess was that snapshots need a term in the estimate: they copy rows only if memory is spare,
and the term refused large jobs that fit. Training is still bounded only by its estimate. The cost in speed was not measured.

**Second cause.** Recording the caller of every buffer at each new peak showed blob transfers, which the estimate leaves out: 97 to 146 MiB in all six runs. A node sent
eight blobs and received 128 MiB of copies at once, whatever its limit. The rows and parcels were within their estimate.

**Second fix.** In each direction, a transfer starts only while less than 1/64 of the limit is in transit. With two clusters on one CPU, six runs peaked at 339 to 388 MiB
before, and at 274 to 280 after. Below a limit of 8 GiB, repairs and commits have fewer concurrent copies; that cost was not measured.

**Tests.** `BlobTransferMemoryTest.*`, and `test_a_restart_from_a_checkpoint_stays_within_the_limit`, which failed in one of three runs of the suite.
