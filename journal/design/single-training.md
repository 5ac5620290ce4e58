# One training per night

**Problem.** A job with `--refit` trained twice. At 100M plays it took about twice as long as a job without validation, and the goal was 1.15.
**Result.** Large jobs of plays hold out a sample of their users, and are compared on hashed pairs. [As built](#as-built) has the design and its measurements; the sections before it are the emulation that selected it.

| Option | Epochs, against 8 without validation | Result |
|---|---|---|
| Train twice | 16 | Kept for small logs, ratings, early stopping and core starts |
| A. Hold out the last day of a sample of users, and solve their rows afterwards | 8, and a solution for the sample | The metric is up to 9% too high, and the previous version's is not |
| A, compared on the sample's last two days | The same | The bias is larger |
| A, compared on hashed pairs of the sample | The same | No bias beyond 1% on six of seven nights. **Built** |
| B. Repeat the last three epochs | 11 | Misses the goal, and a market that opens on the held-out day |

## Method

`bench/experiments/sampled_holdout.py` emulates each option with release 0.5.0 by splitting the input. It has rank 64, one seed and one night per column.
A tenth of the users is the sample, and disjoint samples are pooled. Only items that the previous version could know are ranked.

| Log | Window | Arguments | Compared users |
|---|---|---|---|
| Markets: the script's own, with 50,000 users in four markets | 28 or 7 days | `--folds 2` | 5,200, 4,500 |
| Drift: another generator's 50,000 users, with faster changes of taste and popularity | 28 or 7 days | | 4,100, 4,000 |
| 30Music, in periods of 2 days | 14 periods | `--last-day 180 --folds 5`, `--last-day 170 --folds 10` | 1,900 or more, 1,100 |
| MovieLens 10M as plays, in periods of 14 days | 26 periods | `--last-day 300 --folds 10` | 760 |

Standard errors were not computed. Another seed moves the figures of the held-out day by up to 5%, so single cells of the real logs prove little.

## The gate

NDCG@10 of tonight's model over the previous version's, in percent. The default model is as good as the version, so a fair comparison gives it 0.

| Default model | Markets 28 | Markets 7 | Drift 28 | Drift 7 | 30Music 180 | 30Music 170 | MovieLens |
|---|---|---|---|---|---|---|---|
| Full holdout | +1.5 | -1.0 | +2.8 | +3.2 | -0.7 | +0.9 | -0.1 |
| A | +1.9 | +1.8 | **+7.6** | **+6.5** | -0.9 | -1.9 | **+9.1** |
| A, two days | +2.7 | +3.3 | **+9.3** | **+11.5** | +1.0 | -1.3 | **+10.9** |
| A, hashed pairs | -0.4 | +0.3 | +0.2 | +0.8 | -3.9 | +0.1 | +0.3 |

A's items have learned the held-out day from the other users. That is worth -3 to +9% against a full holdout, and most where popularity changes quickly, so no constant corrects it.

The next table has every model that was 8 to 17% worse than the default on the next day. Bold ones would pass `--max-regression 0.05`, before any allowance for noise.

| Log | Change | Next day | Full holdout | A | Two days | Hashed pairs |
|---|---|---|---|---|---|---|
| Markets 7 | Rank 32 | -10.7 | -14.0 | -11.2 | -7.1 | -8.8 |
| Markets 7 | Regularization 2 | -10.5 | -12.4 | -7.8 | -6.3 | -7.7 |
| Drift 28 | Rank 32 | -10.7 | -12.7 | -11.3 | **-2.2** | -20.1 |
| Drift 28 | Regularization 2 | -8.8 | -6.8 | **-4.7** | **-4.3** | -10.7 |
| Drift 7 | Rank 32 | -16.4 | -9.9 | -7.5 | -5.0 | -17.1 |
| Drift 7 | Regularization 2 | -11.1 | -6.0 | **-1.5** | **-0.7** | -13.8 |
| 30Music 180 | Rank 32 | -11.3 | -12.8 | -13.1 | -12.2 | -25.6 |
| 30Music 180 | Regularization 2 | -10.8 | -9.0 | -8.2 | -10.1 | -21.7 |
| 30Music 170 | Rank 32 | -9.8 | -17.8 | -16.1 | -9.5 | -20.6 |
| 30Music 170 | Regularization 2 | -12.4 | -17.4 | -18.4 | -6.6 | -18.5 |
| MovieLens | Rank 32 | -9.1 | **-0.2** | **+6.2** | **+3.0** | -5.2 |
| MovieLens | Regularization 0.2 | -11.8 | -5.0 | **+2.1** | **+4.7** | **-3.9** |
| MovieLens | Regularization 2 | -12.4 | -5.0 | **-2.8** | **+11.6** | -25.8 |
| MovieLens | 3 epochs | -14.0 | **-3.4** | **+1.0** | **+9.1** | -16.9 |
| Passed, of 14 | | | 2, and 2 at the limit | 6 | 7, and 1 at the limit | 1 |

- **Wrong guess: two days are symmetric.** Both nights are scored on the day before the last, which both have learned only from other users. But tonight's items also know the day after it.
- **Hashed pairs** are a tenth of the sampled users' pairs, held out on every night. Neither model has trained on them, and both have trained on their days. They measure the fit to the
  window and not to tomorrow: on 30Music 180, rank 48 loses 4% on the next day and 13% on them. That night's default model lost 3.9%, perhaps because the log's volume was rising steeply.
- Without a comparison, A orders the models of one night about as a full holdout does. It cannot replace the comparison, since the metric of the same model differs between days.

## The trend's exponent

The best of 0, 0.125, 0.25, 0.5 and 1, with trends from the days before the held-out one.

| | Markets 28 | Markets 7 | Drift 28 | Drift 7 | 30Music 180 | 30Music 170 | MovieLens |
|---|---|---|---|---|---|---|---|
| On the next day | 0.25 | 0.125 | 0.5 | 0.25 | 0.25 | 0 | 1 |
| Full holdout | 0.25 | 0.125 | 0.5 | 0.25 | 0 | 0 | 1 |
| A | 0.25 | 0.125 | 0.5 | 0.125 | 0.125 | 0 | 1 |

A's choice loses at most 1.0% on the next day, and the full holdout's 1.7%. So A meets this condition.

## The committed model

Next-day NDCG@10 of A over that of a model of all pairs, which is what a refit commits. The sample's final rows come from the formula for a fold-in.

| | Markets 28 | Markets 7 | The same, sampling 1% | Drift 28 | Drift 7 | 30Music 180 | 30Music 170 | MovieLens |
|---|---|---|---|---|---|---|---|---|
| All users | .996 | .998 | .998 | .995 | .990 | 1.005 | .993 | .992 |
| Sampled users | .991 | .990 | .983 | .987 | .989 | 1.012 | .972 | 1.002 |
| The same without their final rows | .989 | .964 | .939 | .969 | .976 | .698 | .723 | .779 |
| Worst market | .988 | .991 | .989 | | | | | |
| Items of the last 3 periods | .853 | .928 | .987 | .889 | .949 | 1.003 | No hits | .802 |
| The same for all pairs and another seed | .926 | 1.009 | 1.009 | 1.017 | .986 | 1.129 | | .684 |

New items lose the sample's share of their plays, and with a tenth that costs 5 to 15%. So the built design holds out no pair of an item that is new on the last day, and at most 5% of the users.

## B: repeating three epochs

These figures are from an earlier float32 prototype at rank 128, which keeps the items after epoch 3 of 6 and repeats epochs 4 to 6 on all pairs. They were not measured again.

| Over a second training | 30Music | MovieLens | Gowalla | Drift, 150,000 users |
|---|---|---|---|---|
| All | .979 | .998 | .999 | .996 |
| New items | .04 | .61 | | .94 |
| A market whose whole history arrives on the held-out day | | | | .02 |

It was not built. It would bring back [a fixed bug](../bugs/model/refit-quality.md), and cost 1.4 to 1.5 times a job without validation (calculated). It also needs a copy of the items,
and no later epoch of the validated model could be a checkpoint, since shards hold one set of rows.

## As built

| Decision | Why, and the alternative |
|---|---|
| Ingest merges pairs as for two trainings, and returns the unsampled ones to `training` when it builds the stripes | The sample's size needs the number of users with held-out pairs, and the exemption of new items needs their counts. Both are known only then. Cached days, charts and the items' earlier counts stay independent of the sample, so a trend can be taken from before the held-out day |
| 5% of the users, falling to 1%; 4,096 to 32,768 with held-out pairs | At 3,800 users the comparison's noise is 1.3 to 2.3%, so 2.5 standard errors are about the usual limit of 5%. The benchmark night ranks 8,200, which is 3.2% |
| The last epoch solves a copy of each sampled user, from zeros at the full learning rate | A further epoch would fetch the item table again. A fold-in at the home columns would sum 128 x 128 matrices per user. The copies exist only after the last checkpoint |
| The validated rows are stored with the trained pairs | Shards, digests and restorations stay as they are |
| One `ValidationMethod` for both holdouts | The sampled metric is 0 to 11% higher, and the threshold is 20%. A method of its own would skip `metric_drop` after each change |
| A group adds at most a quarter of its users | Its items lose that share of one day. So `--user-groups` now changes the model |

`bench/single_training.py`, rank 64, `--half-life 14d`, `--max-regression 0.05`. Events is `synthetic:users=200000` with 16 markets, and Drift has 100,000 users. The real logs are too small for the default, so they
have `--validation-user-fraction 0.25`, and 150 to 700 compared users. Rows marked * were measured before the second fix below.

| Log, window | Clean nights | Refused | `regression`: mean, deviation | Largest `metric_drop`, `newest_rows` |
|---|---|---|---|---|
| Events, 7 days * | 31 | 0 | -0.1%, 2.3% | 9%, 9% |
| Events, 14 days, warm starts * | 15 | 0 | -0.3%, 1.3% | 8%, 8% |
| Drift, 7 days | 21 | 0 | +0.7%, 1.7% | 8%, 11% |
| 30Music, 14 periods | 16 | 0 | +2.1%, 2.6% | 25%, 37%, within their noise |
| MovieLens, 26 periods | 15 | 0 | -0.5%, 1.8% | 31%, 31%, within their noise |

Loss on the next day, and then `regression`, in percent. Bold ones were committed.

| Change | Events, 14 days * | Drift * | 30Music | MovieLens |
|---|---|---|---|---|
| Rank 48 | 10, 11 | 6, 10 | 4, 12 | **1, 5** |
| Rank 32 | 22, 26 | 16, 21 | 12, 25 | 3, 8 |
| Regularization 0.1 | 14, 14 | **-4, -4** | 2, 6 | 12, 9 |
| Regularization 0.2 | 10, 10 | **-4, -4** | **2, 4** | **8, 6** |
| Regularization 1.5 | 8, 9 | 5, 9 | 4, 8 | 10, 12 |
| Regularization 2 | 23, 27 | 10, 14 | 8, 16 | 14, 21 |
| 4 epochs | 8, 8 | **-14, -17** | **7, 3** | **5, 4** |

| Next-day NDCG@10 over that of two trainings | Events, 5% | Drift, 5% | 30Music, 25% | MovieLens, 25% |
|---|---|---|---|---|
| All users | .995 | .997 | .985 | .971 |
| Two trainings with another seed | 1.004 | 1.005 | .979 | .984 |
| Markets | .98 to 1.02 | | | |
| New items | Almost no hits | | .94, another seed 1.33 | .83, another seed .98 |

### What the emulation missed

- **The model learns wrong ids.** With the newest day's items permuted, on a log of 6 days, the metric did not drop at all, since the other users teach the items the permutation. The check `newest_rows`
  scores the previous version on that day, in the comparison's ranking. On Drift both methods now refuse from 20% of exchanged items. A group has only its own metric, which fell by 30% when all its items were permuted.
- **The version's last day is not symmetric.** Its validated rows lack that day, and tonight's know the rest of each session. On 30Music that favored every night by 7.9%. Only pairs that both jobs held out as
  earlier pairs are now compared. The remaining +2.1% there is against the new model; a large log with that bias would have more false alarms than these.

### Cost

**The goal of 1.15 is not reached.** A warm night of 100M plays (6 epochs, rank 128, one worker of 4 threads, one replica, a loaded host) took 76.2, 75.8 and 61.5 CPU seconds with validation and the gate,
and 55.7, 53.0 and 52.2 without, alternating: 1.37, 1.43 and 1.18. In `dsgd train`, which has no comparison, validation added 10 to 42.8 CPU seconds. Of those, 2.1 sort each user's sums in `PairMerger::SumRows`
because the held-out rows are a second series, and 1.1 sorted all items for the baseline of popularity, which now sorts only the first ones. The ratios are from before that change.

Of 99 CPU seconds of a cold benchmark night on one replica, the 8 rankings took about 8: 3.3 to index the items, 2.3 to scan them, and the rest per user and piece of a column. Sampling and merging in ingest took about 1.
So a sampled holdout ranks only after user epochs, and a version that is also the warm start sends and replicates its items once, which saves about 430 MB per replica at 60M items on 40 workers (calculated).
Not built: pieces in the order of norms, and dividing a ranking among the three replicas.
