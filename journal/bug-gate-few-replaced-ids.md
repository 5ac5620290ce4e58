# The gate cannot tell replaced ids from turnover (open)

**Found by** developers and an independent tester (language models). A job in which a tenth of the ids are renamed passes `--max-regression`.
Without `--time-column`, a real turnover of a third of the users fails it.

**Cause.** The gate [counts the ids that are gone and new](bug-gate-changed-input.md), and both causes give the same counts. No limit on that share can refuse 10% and accept 33%.

**A real turnover is undecidable.** Users 0 to 499 are gone, and users 1,500 to 1,999 have new rows. Either they are new people, or they are the old ones with new plays
under wrong ids. The input files are the same byte for byte, and the right verdicts are opposite. So the job fails, and names `--max-shrinkage 1`. For the same reason,
wrong ids that occur only in rows later than the version's cannot be detected at any share.

**Renamed ids that keep their old rows are decidable, but not from what a version stores.** Two statistics were tried in pandas, on Last.fm 2k and ml-latest-small,
for users and items. The table has Last.fm's users, with 9% renamed or 10% exchanged, and random days for the windows.

| | Replaced share | Change of the items' counts | Histories under another id |
|---|---|---|---|
| Real turnover | .099 | .102 | 0 of 1,528 |
| Renamed | .089 | 0 | 167 of 1,875 |
| Renamed, window of 28 days | .089 | .033 | 98 of 1,050 |
| Renamed, window of 7 days | .089 | .134 | 19 of 195 |
| Renamed, window of 1 day | .089 | 1.03 | 0 of 0 |

- **The change of the counts,** sum (n' - n)^2 / sum (n' + n), needs no new data, and a real turnover raises it to the replaced share. It failed: a window of 7 days alone
  changes the counts by more. It would also refuse any real turnover of items if each user has a fixed number of rows.
- **A history** is a hash of the 8 items of a user that have the smallest hashes. It separates the cases while the windows overlap; the worst healthy case had 2 of 225.
  It was not built. Every job would have to hash all pairs, exchange the items' histories between workers, and store a sample with its version.
  Existing and imported versions have none, and intended merges of ids would still need a limit.

**Test.** Two expected failures in `tests/cluster/test_gate_fairness.py`: `test_a_tenth_of_replaced_ids_is_refused` and `test_a_real_turnover_of_users_commits_without_a_time_column`.
