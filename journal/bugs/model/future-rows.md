# Many future rows erased the log

**Found by** an independent tester (a language model). With `--half-life 1d` and 6% of the rows dated 2038, NDCG@10 fell from .248 to .090 without a warning.

**Cause.** Every gap before the 95th percentile of the times was trusted.

**Fix.** Without `--until`, a long gap anywhere in the log is examined. A concentrated minority far in the future is treated as outliers. Any other case may be a log that
paused, so the job fails and asks for `--until`. The clock cannot decide, since a model must not depend on when it is trained.

**Cost.** A log that paused for over eight half-lives may need `--until`.

**Test.** `test_many_future_rows_do_not_erase_the_log` in `tests/cluster/test_large_damage.py`.
