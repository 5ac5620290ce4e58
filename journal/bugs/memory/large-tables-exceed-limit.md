# Large tables of groups exceeded the memory limit

**Found by** a tester (a language model), with a log of 1M pairs and a limit of 256 MiB. The peaks are from single runs.

| Case | Before | Cause | Fix | After |
|---|---|---|---|---|
| 20M users in `--user-groups` | `--dry-run` said 29 MiB; 681 MiB under the named 462 | The sample skipped the table, and the vectors by user grew outside the guard | The table is sampled, and the estimate counts its users who have no rating. The vectors reserve their growth | Refused at a peak of 307 MiB; commits with the named 976 |
| 10M text ids in it | 1,337 MiB under 1,209 | The check of spellings indexed the table's unmatched ids | It indexes the smaller side | |
| 20M items in `--group-items` or `--exclude-file` | 410 or 576 MiB, and a failed publication | One worker held the table, the list and all blobs | Each pass over the input fills the buckets that fit half of the free memory, and each blob is written before the next | Published in 33 or 23 s at 247 or 252 MiB |
| The first refusal of a night | 419, 466, then 543 MiB | Its sample of 16 splits missed the held-out day | The newest partition is sampled separately | One refusal |

The blobs do not depend on the budget, so a publication keeps its id. Segments get the list only if an entry has another reading, and keep only the readings that match their items.

**Cost.** A table that does not fit is read up to 64 times. Runs in temporary files would read it once, but `TMPDIR` may be in memory. One bucket and two copies of its blob must fit, and a refusal extrapolates them from the rows read.

**What remains.** `--dry-run` does not count the restrictions. Without file versions there are no partitions, so a sample can still miss the held-out day. The estimate assumes that the table's users include the log's.

**Tests.** `test_large_side_inputs.py` and `EligibilityTableTest`. One run of the first failed with a peak of 411 MiB after ingest had spilled. The kernel's peak includes spilled pages, which the limit does not cover,
so the test now samples private memory against the same bound. In eight runs that peaked at 279 to 284 MiB, while the kernel reported up to 407.
