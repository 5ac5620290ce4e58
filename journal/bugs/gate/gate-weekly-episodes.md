# Weekly episodes counted as renamed items

**Found by** an independent tester (a language model). With a window of 7 days over shows whose subscribers play 90% of the episodes, every night failed with "item ids have changed their meaning".

**Cause.** The [check of histories](gate-few-replaced-ids.md) assumed that a new id never has the pairs of an expired one.

**Fix.** Such a match takes an id whose rows have all expired, and one whose rows are all later than the version's. Ids are sampled by their pair count, so the shares of those rows bound these matches.
Rows that expire from lasting ids do not count. If a share e of a history's pairs is replaced, it matches with probability ((1 - e) / (1 + e))^5. That is convex, so the share of matched histories gives a lower bound of the mean e,
which is subtracted. The remainder is exact only if all histories match, so its margin for sampling error is scaled by the matched share; that scaling is a heuristic.
Without times, such a log equals one with renamed items, so the error names `--max-shrinkage 1`, which then skips the check.

**Rejected.** An unscaled margin found 40% of permuted ids in 0 of 6 inputs of ml-latest-small after 7 of 28 days had expired. Times per id would be exact, but ingest drops a row's time when it reads it.

**Cost.** With 7 days moved by 1, 10% of wrong ids now pass. These inputs were refused on Last.fm 2k and ml-latest-small with random days, on a cluster:

| Window and step, in days | Healthy, of 18 | 10% renamed, of 12 | 10% permuted | 40% |
|---|---|---|---|---|
| 28, 1 | 0 | 12 | 12 | 12 |
| Growing from 5, 1 | 0 | 12 | 12 | 12 |
| 7, 1 | 0 | 0 | 0 | 12 |
| 28, 7 | 0 | 0 | 0 | 9 |

**Test.** `test_weekly_episodes_commit` and the next test in `tests/cluster/test_gate_id_histories.py`.
