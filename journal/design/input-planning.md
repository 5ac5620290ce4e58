# The cost of planning and opening files

**Problem.** A file list of 30,000 S3 objects in separate directories, 60 of them in the window, took 738 s to plan. Reading had costs per split that grew with the file.

| Change | Measured on | Before | After |
|---|---|---|---|
| A file list's objects are looked up only once the window has selected them | 1,000 files, one in the window | A listing for each | 12 requests in all |
| Lookups, entity tags, the newest partition's footers and separate INPUTs run on up to 64 threads | | One request at a time | |
| The splits of a file share its parsed footer, with the row groups' midpoints | One file of 38,000 row groups, over 38 files | 4.7 times the CPU time | 1.1 |
| Only a file's first split samples the unused text columns, through a buffer of 64 KiB instead of 4 MiB | Three such columns, over `--value-column none` | 6.6 times the bytes | 1.8 |
| The inline executor reports a capacity of 1,024, from which Arrow takes its connection limit | 64 threads | 25 requests at once | 64 |

Single runs against a local stub of S3. The earlier figures are of release 0.5.0.

## Rejected

- **Sampling unused columns only in the file that planning opens.** A column of counts may be empty there and filled in later files, whose rows would then silently count as 1.
- **Larger splits for a file with a large footer.** They would need tens of millions of rows, and balance badly.
- **Listing a directory's partitions concurrently.** One flat listing takes a request per 1,000 keys, and that would take one per directory, which is more for scattered layouts. It was not measured.

A file of a list that is missing outside the window is no longer an error, as for a directory.
