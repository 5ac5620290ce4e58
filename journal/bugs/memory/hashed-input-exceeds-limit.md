# Hashing the input took a worker to twice its memory limit

A tester found it. With input on tmpfs or an overlay, 64 files of 20 MB took a worker to 482 to 631 MiB under a limit of 256, in 7 of 7 runs. On ext4 the same job stayed within the limit.
The first guesses, the merge of ingest and the loading of stored segments, were wrong.

**Cause.** Files on those file systems are identified by a hash of their content. `HashFileContent` allocated an aligned buffer for every MiB, on the 64 threads of a listing, which fragmented their heaps.

**Fix.** One buffer per file. The job peaks at 58 MiB, and the hashes are the same. Test: `test_hashing_many_files_stays_within_the_limit`.
