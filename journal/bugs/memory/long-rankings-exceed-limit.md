# Long rankings on many threads exceeded the memory limit

A tester found it. `--publish-top-k 1000` for 100,000 users peaked at 338 MiB on 8 threads and 388 on 16, under a limit of 256.

**Cause.** The users that fit the budget are ranked in one pass over the items. Each pass allocated its rankings in the heaps of other threads, and each heap kept its free pages.
Fewer concurrent Parquet writers, the first guess, changed nothing (395 MiB).

**Fix.** Free pages are released between the passes. The peak is 251 MiB, for 94 core-seconds in place of 79 (one run each, on a loaded machine). A segment that fits one pass pays nothing.
Test: `test_long_rankings_on_many_threads_stay_within_the_limit`.
