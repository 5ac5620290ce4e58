# Plays diverged with a refit and a short half-life

**Found by** an independent tester (a language model): with `--refit`, `--half-life 12h` and seven held-out days, epoch 3 diverged.

**Causes.** A user's floor of 1/32 counted the held-out rows, so the training pairs of active users decayed to almost 0. That was only the trigger:
counts of 1e-6 for active users and 1 for the others diverged without any option. The estimate of an item's [self term](../../design/sparse-users.md) grows with the
variance of the weights, and subtracting many times the row amplified it.

**Fix.** The validated model's floor counts only its own rows, and the self term is at most twice the row.

| NDCG@10, one run each | No limit | Limit 1 | **Limit 2** |
|---|---|---|---|
| 1e-6 for active users | Diverged | .166 | .103 |
| 0 plays for 95% of the users | .109 | .212 | .213 |
| Generated, 4 plays per user | .1855 | .1842 | .1849 |
| Generated, 8 plays per user | .1499 | .1487 | .1508 |
| A half-life of 12h on 60 days | .065 | .056 | .061 |

**Cost.** The last three rows. Last.fm 2k and ml-latest-small keep their bits.

**Test.** `tests/cluster/test_refit_quality.py`.
