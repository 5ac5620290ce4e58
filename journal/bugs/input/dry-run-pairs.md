# A dry run estimated half the pairs of a large log

`submit --dry-run` gave 26B for the 52B pairs of `synthetic:users=750000000,days=28`, and so too little memory. For day partitions in one user order it gave 0.69M of 750M users.

**Causes.** Chao's estimate assumes that the unseen keys are equally frequent, so it is a lower bound. A log has favorites beside pairs that never repeat, and
16M of 126B rows cannot show their shares. And 16 evenly spaced splits fall on the same few ranges of users in every day.

| Option | Verdict |
|---|---|
| Count every row at the client | Exact, but it reads 2.6 TB at the target |
| An estimator with the keys in three and four chunks | So small a sample has almost none |
| **The geometric mean of Chao's bound and of a constant rate of new pairs, with both printed** | Chosen. Its worst ratio to the truth is the root of that of either bound. It is too high for a huge input whose pairs all repeat equally often |
| The same for users and items | Their upper bound is far off (calculated: 17 times for users), so they keep the lower one |
| **A random split of each sixteenth** | Chosen. If the ranges of sorted partitions are so many that no two sampled splits share users, the users are now overestimated, by up to the number of days |

The mean first overstated a small log by a third, since only 16 of its many small splits were read. Now up to 128 are, within the same number of rows.

**Tests.** The `test_dry_run_*` cases of `tests/cluster/test_synthetic_event_log.py`.
