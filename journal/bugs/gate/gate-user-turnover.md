# Normal user turnover counted as replaced ids

**Found by** an independent tester (a language model). Four of four quarterly jobs on the last year of MovieLens failed.

**Cause.** The limit of 20% ignored how far the window had moved.

**Fix.** Rows later than the version's may all have new ids; the 20% applies to the rest.

**Cost.** A nightly job's limit is 23% with a window of 28 days, and 31% with 7. Without `--time-column`, a real turnover above 20% [needs `--max-shrinkage 1`](gate-swapped-part.md).

**Test.** `test_new_users_of_later_days_replace_no_ids` in `tests/cluster/test_gate_fairness.py`.
