# A commit copied one stripe per thread

**Found by** a developer (a language model), in a test for another bug. With 4 threads and `--grid-size 4`, a job peaked at 1081 MiB under the 682 that it had asked for.

**Cause.** The estimate has room for copies of 1/16 of a worker's stripes, as a checkpoint makes them. The final save encoded one stripe on each thread.

**Fix.** It encodes in the batches of a checkpoint, which gave 746 MiB. Above half of the limit, a save also first returns the heap's free pages, which gave 680.

**Cost.** Fewer threads copy the rows at a commit. The time is not measured.

**Test.** `test_the_commit_of_one_stripe_per_thread_fits_the_named_limit`.
