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

**Test.** tests/cluster/test_group_tables.py, `test_a_table_that_restricts_nobody_is_reported`.

## Some ids in another spelling

**Symptom.** If only some text ids of the table had another spelling, such as upper-case UUIDs, those users had no group and got all items.

**Fix.** A user without a group is refused if the table has an id that is no user and has the same normalized spelling (`io/id_spelling.h`). In a job the two belong to different workers,
so each unmatched id that is not its own normal form travels to the stripe of that form, in an existing round. A query reads the table a second time. Neither happens if every user has a group.

| Option | Why not |
|---|---|
| Give the group to both spellings | Two readings of one row |
| Compare the sets of spellings of the two columns | It refuses tables whose other users come from another system, and misses a mixed log |
| Ignore `.`, `_` and `-`, as in the names of groups | `john.doe` and `john_doe` are commonly two users |

**Cost.** If `Ada` has no group and the table has an unrelated `ada` without rows, the job needs `--literal-ids`, which then compares only UUIDs and hashes. Letter case beyond ASCII is not compared.

**Tests.** `test_some_text_ids_in_another_spelling_lift_no_restriction` and the two after it.
