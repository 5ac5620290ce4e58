# Unused buffers took a worker past its memory limit

Found by the test suite.

**Symptom.** At the lowest limit that admits a job, 405 MiB, five of nine workers peaked at 436 to 511 MiB in eight concurrent runs.

**Cause.** The buffer pool kept unused buffers of other sizes, up to the peak of those in use, and also while the final shards were encoded. The
estimate includes neither.

**Fix.** An allocation frees unused buffers instead of raising the peak, and the final shards release them as checkpoints do. The same runs peak at
443 MiB at most, and six stay below the limit. A wrong guess was that snapshots need a term in the estimate: they copy rows only if memory is spare,
and the term refused large jobs that fit. Training is still bounded only by its estimate. The cost in speed was not measured.

**Test.** `test_a_restart_from_a_checkpoint_stays_within_the_limit`, which failed in one of three runs of the suite.
