# Renaming a part of both users and items passed the gate (partly open)

**Found by** language models, as an open case of the [check of histories](gate-few-replaced-ids.md). `--max-regression` refused 10% of renamed users, but passed 15% of both users and items.

**Cause.** Renamed items change the users' histories and vice versa. At 15%, about a fifth of the histories still match, and the moved ones stay within the margin for chance matches.
The limit of 20% on replaced ids applied to each side alone, although 28% of the pairs had a replaced id.

**Fix.** That limit also applies to both sides together, after the allowance for later rows. A real turnover has the same counts, so the histories must contradict it:
over 5% of one side's matches have moved, by one standard deviation more than chance explains, and chance cannot explain all matches. The rule only adds refusals.

**Measured.** A Python copy of the rules on ids, with another hash function, judged 8,160 healthy nights, each with and without times: 17 logs, 10 growing, sliding or disjoint windows, 16 seeds and 3 nights.
The logs are ml-latest-small, Last.fm 2k and synthetic ones, also with short-lived ids and with a real turnover of 12 to 18% of both sides per night. Two sets of seeds chose the rule; the table is of a third.
The damaged inputs are the two public sets, with the same rows or 28 days moved by 1.

| Rule | Further healthy nights refused, of 16,320 | 15% of both renamed and refused, of 192 |
|---|---|---|
| Before | | 93 |
| Rejected: the matches of both sides, pooled | 0 | 99 |
| Rejected: the joint limit alone | 1,959 | 192 |
| Rejected: the joint limit, unless the histories show unchanged ids | 1,218 | 192 |
| Rejected: the joint limit, if more histories moved than the chance estimate | 1; 7 and 3 in the other sets | 184 |
| The fix | 0, also in the other sets | 176 |

On a cluster, the new rule refused none of 208 healthy nights from the public sets, with and without `--time-column`, in a growing window and in sliding ones of 7 and 28 days.
The [limit for one side](gate-user-turnover.md) refused 6, all without times. With the same rows or 28 days moved by 1, the cluster refused fewer damaged inputs than the copy did:

| Both sides | Before, of 12 | After |
|---|---|---|
| 10% renamed | 5 | 6 |
| 15% renamed | 3 | 9 |
| 19% renamed | 4 | 7 |
| 25% renamed | 12 | 12 |
| 15% permuted | 10 | 10 |
| 25% permuted | 12 | 12 |

**Cost.** An intended renaming of this size needs `--max-shrinkage 1`. No format changes.

**Open.** The inputs that pass in this table. With times and about a week of rows, the allowance for later rows also covers the renamed ids: the copy refuses 5 of 96 inputs at 15%, and 37 at 25%.
Times per id would separate those cases, but ingest does not keep them.

**Test.** `test_a_part_of_renamed_users_and_items_is_refused` and the next two tests in `tests/cluster/test_gate_id_histories.py`, and `QualityGateTest.ChanceMatchesDoNotSuggestChangedIds`.
The short window is an expected failure in `test_gate_open_cases.py`.
