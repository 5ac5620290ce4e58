# Excluded users took a worker far above its memory limit

**Found by** three testers (language models). The peaks are from one run of their scripts, before and after each fix.

| Case | Limit | Before | After | Cause | Fix |
|---|---|---|---|---|---|
| 8M listed UUIDs | 256 MiB | 728 MiB, then a refusal | 160 MiB | Each worker held the file's text and a growing hash set | A local list is read in blocks from the open file. One pass counts the ids, and the next fills a table of 20 bytes per id, which the memory guard admits or refuses |
| 300,000 users with rows on 56 days | 512 MiB | 1,824 MiB | 350 MiB | The snapshot's header had 20 bytes per user and partition, in several copies | The header has each user once, with runs of partitions. The checksums, 4 bytes per user and partition, are a buffer that is shared instead of copied |

| Option | Why not |
|---|---|
| Map the list | A truncation would end the worker with SIGBUS |
| One checksum per partition for all dropped users | A later job divides the users differently among its workers |
| Keep only a worker's own range of the list | Not tried. The ranges are not known when a worker offers its snapshots, and another spelling of an id has another hash |

Lists in JSON and on S3 were still held as text: 1M ids of 100 bytes took 218 to 443 MiB under a limit of 100. JSON is now parsed incrementally. An object over 16 MiB is read in blocks, with its ETag checked after each,
so every worker downloads it twice instead of once, and its replacement meanwhile is an error. A copy in `TMPDIR` was rejected, since that may be in memory or read-only. The sampled estimate counts the table.

**What remains.** Every worker has the table of the whole list, so more workers do not help.
A worker that divides a snapshot sends all of its dropped users to each receiver.

**Tests.** `test_a_long_list_of_excluded_users_stays_within_the_limit`, `test_a_list_whose_hashes_exceed_the_limit_is_refused`, `test_users_who_are_excluded_from_many_days_stay_within_the_limit` `test_a_long_list_of_excluded_users_is_not_held_as_text` and `IdListTest`.
