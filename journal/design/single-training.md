# One training per night

**Problem.** A job with `--refit` trains twice. At 100M plays it takes about twice as long as a job without validation, and the goal is 1.15.
**State.** Neither design below is built. The first gives a model as good as the refit's, but with today's comparison it passes models that are up to 14% worse.

| Option | Epochs, against 8 without validation | Result |
|---|---|---|
| Train twice (today) | 16 | Kept |
| A. Hold out the last day of a sample of users, and solve their rows afterwards | 8, and a solution for the sample | The metric is up to 9% too high, and the previous version's is not |
| A, compared on the sample's last two days | The same | The bias is larger |
| A, compared on hashed pairs of the sample | The same | No bias beyond 1% on six of seven nights. **This is the design that remains** |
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

New items lose the sample's share of their plays, and with a tenth that costs 5 to 15%. So the sample must be about 1% of the users, which for 32,768 needs over 3M.

## B: repeating three epochs

These figures are from an earlier float32 prototype at rank 128, which keeps the items after epoch 3 of 6 and repeats epochs 4 to 6 on all pairs. They were not measured again.

| Over a second training | 30Music | MovieLens | Gowalla | Drift, 150,000 users |
|---|---|---|---|---|
| All | .979 | .998 | .999 | .996 |
| New items | .04 | .61 | | .94 |
| A market whose whole history arrives on the held-out day | | | | .02 |

It was not built. It would bring back [a fixed bug](../bugs/model/refit-quality.md), and cost 1.4 to 1.5 times a job without validation (calculated). It also needs a copy of the items,
and no later epoch of the validated model could be a checkpoint, since shards hold one set of rows.

## What remains to build

1. With `--refit`, if 32,768 users are at most about 1% of all, ingest holds out only rows of the users with the smallest hashes: their last day, and a tenth of their other pairs by the
   hash of the pair. The hashes have no seed, or two nights would not share pairs. The sample must be known before rows are merged into pairs, so it needs a threshold on the hash. Smaller inputs train twice.
2. The last day gives the reported metric, `metric_drop` and the exponent. Earlier versions are no baseline for it, so this is another `ValidationMethod`.
3. The hashed pairs give `regression`, with no allowance for the refit. A version must keep its sampled users' rows from before step 4, since the final ones have trained on those pairs.
4. One more epoch solves only the sampled users, from the merged blocks that a refit has today. No item changes, so the gate has scored the committed items. An item that only sampled users played
   on the last day needs a row too, so the threshold must exempt it or this epoch must solve it.

Not measured: both holdouts in one model, ratings, `--half-life`, chains of nights for false alarms, and any log of over 70,000 users.
