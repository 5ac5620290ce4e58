# Deleting users

**Problem.** Deleting a user meant rewriting the logs. A list of deleted users grows every day, and must not cost the [cache of partitions](partition-cache.md).

| Option | Result |
|---|---|
| Filter in the reader, with the list in each partition's key | The simplest, but every night is cold |
| Drop cached users, and keep the whole list in the snapshot | Removing an old id from the list makes a night cold |
| **The owner drops the rows, and records per partition whom it has dropped** | A partition is read again only if a user who had rows in it returns |

Every worker reads the list and keeps two 64-bit hashes per id, and the job fails unless all have the digest of the listing. That digest is in the
fingerprint, so stored segments of another list are not reused. A snapshot keeps those hashes for its dropped users, never their ids or rows. They also give
`excluded_user_count` the same value with and without the cache.

The facts of a partition are collected before the users are dropped, which keeps them valid for any list. So `input_row_count`, `duplicate_count`, `rows_per_day` and the
gate's sample of pair hashes include the excluded rows, and a deletion does not fail `lost_pairs`. The model equals that of a log without the users, except that
`--half-life` measures ages from the log's last row even if an excluded user has it.

[The reading of the list](id-lists.md) is that of all lists.
The tests have a list of 1M ids. The time of a larger one was not measured.
