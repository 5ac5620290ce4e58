# The estimate for a high rank refuses jobs that fit

**Open.** Found by a tester after the estimate gained a term in the square of the rank. Three workers with 16 threads and 400 MiB are refused 30,000 ratings at rank 1024, at an estimate of 510 MiB.
Release 0.6.0 commits that job with a peak of 180 to 201 MiB on three CPUs. The term has six matrices for every task that could run at once, which was fitted to `dsgd train`.
Limiting the tasks that hold such matrices would bound the need instead.

**Test.** `test_a_high_rank_that_fits_the_memory_limit_is_accepted` is an expected failure.
