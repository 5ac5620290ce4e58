# The listing of many tiny files exceeded the memory limit

**Found by** a tester (a language model). 28,000 CSV files of five rows took worker 0 to 323 MiB under a limit of 256, and the two workers with a copy of the listing to 168 MiB. They now take 101 and 52 MiB (one run each).

| Cause | Fix |
|---|---|
| A split after tiny files had up to 16 of their locations, since each may be blank | It has their differences from its own location |
| All descriptors were parsed at once to assign partitions | Only a digest and the fields that select the partition are kept |
| The listing was copied before it was encoded, and after it was parsed | It is moved |

Reading each tiny file during the listing would leave one location per split, but cost a request per file on every night.

300,000 such files still peaked at 781 MiB under 400. The listing is now encoded without a second copy, and is admitted before any descriptor is created, at 1,280 bytes per file plus 10 per byte of its location.
That job is refused after 10 s at a peak of 359 MiB, and peaks at 606 MiB with the named amount. The sampled estimate counts the listing too.

**What remains.** The names of the files take up to 1.2 kB each before that check. The first refusal names only the listing's amount, since the input cannot be sampled without it.

**Tests.** `test_a_listing_that_exceeds_the_limit_is_refused_with_its_amount` and `FileSourceTest.ASplitAfterTinyFilesDoesNotRepeatTheirLocations`.
