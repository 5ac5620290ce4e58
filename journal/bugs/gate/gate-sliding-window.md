# A sliding window lowered the previous version's score

**Found by** an independent tester (a language model). With a window of 7 days, `--max-regression 0.05` passed a model that was 8% worse.

**Cause.** The version had trained on the day that left the window. Those pairs filled its first ranks, since only the job's training pairs were left out.

**Fix.** The job also reads the rows between the two `--since` times, and both rankings leave out their pairs. The model and its own metric do not depend on them.
If those rows are gone, the recorded metric decides. Storing each version's pairs instead was rejected: every gated job would keep and fetch all of them.

**A wrong guess** was that this is enough. On Last.fm 2k and ml-latest-small with random days, 3 of 10 healthy nights with `--refit` then failed. The old bias had hidden
another: the version has trained on 7 days and the model before its refit on 6, which cost up to 7%. The recorded metric now decides a regression that this
can explain, taking NDCG to grow with the square root of the pairs.

**Cost.** One more day is read; an input without partitions or sorted row groups is read twice. Its files must not change during ingest. The comparison ranks both models.

**Test.** `test_rankings_leave_out_the_pairs_of_both_windows` in `tests/cluster/test_gate_fairness.py`.
