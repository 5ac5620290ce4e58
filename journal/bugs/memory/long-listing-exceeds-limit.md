# The listing of many tiny files exceeded the memory limit

**Found by** a tester (a language model). 28,000 CSV files of five rows took worker 0 to 323 MiB under a limit of 256, and the two workers with a copy of the listing to 168 MiB. They now take 101 and 52 MiB (one run each).

| Cause | Fix |
|---|---|
| A split after tiny files had up to 16 of their locations, since each may be blank | It has their differences from its own location |
| All descriptors were parsed at once to assign partitions | Only a digest and the fields that select the partition are kept |
| The listing was copied before it was encoded, and after it was parsed | It is moved |

Reading each tiny file during the listing would leave one location per split, but cost a request per file on every night.

**What remains.** The listing takes about 3 kB per file on worker 0, outside the guard and the estimate, and more if the names have little in common.

**Test.** `FileSourceTest.ASplitAfterTinyFilesDoesNotRepeatTheirLocations`.
