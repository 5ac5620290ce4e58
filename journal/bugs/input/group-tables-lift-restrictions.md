# Faults in the tables of groups lifted restrictions

**Found by** an independent tester, a language model.

**Symptom.** Users got unlicensed items if `--user-groups` had `account_id` beside the real id column, ids such as `31.0`, a skipped row, a part named `license.txt`, the group `de` for `DE`,
or no user of the model while users were selected. Daily snapshots of `--group-items` were merged. Errors called the group a user or item id, and advised options that do not apply.

**Cause.** A user without a group, and a group without rows, may have all items, so whatever loses a row widens the result. The tables were read with `--literal-ids` and the log's tolerances.

**Fix.** The reader knows that it reads such a table (`InputOptions::table`). The id column follows the log's rules, and is `--user-column` or `user_id`. No row is skipped, and text among integer ids is refused.
So are a side file with the table's header, a table that matches no user of the model, a group that has rows only in another spelling, and partitions of several dates.
Applying the window to the snapshots was rejected: 28 days of licences are still too many, and a publication has no window.

**Cost.** A table whose id column has another known name needs `--user-column` or a new name. A query for users without a group scans the model's users again.
A group with an unrelated name, as `GER` for `DE`, still cannot be told from one that has no restriction.
Still open, with an expected failure: if only some text ids of the table have another spelling, such as upper case, those users have no group. In a job, the two spellings belong to different workers.
Giving the group to both spellings would be two readings of one row.

**Test.** tests/cluster/test_group_tables.py, `test_a_table_that_restricts_nobody_is_reported`.
