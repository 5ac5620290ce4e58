# The quality gate and the best epoch

**Problem.** 0.2.0 compared a job's validation metric with the one that the newest version had recorded: two
figures from different rows, each from 512 to 2,048 users. `bench/quality_gate.py` on Yelp 2018 (1.2M plays,
31,668 users, three local workers, a busy machine), with the nightly command and `--max-regression 0.02`:

| Sequence | 0.2.0 | Now |
|---|---|---|
| The first tenth of the rows | Committed: NDCG@10 0.043 against 0.029 | Refused after 0.1 s: 92% fewer users |
| Two whole inputs after it | Both refused | Both committed |
| A random tenth of the rows | Refused | Refused |
| The same model on seven other samples of validation rows | 4 of 7 refused (NDCG 0.013 to 0.021) | None refused; the scores are equal |
| Seven other seeds | 4 of 7 refused | None refused, each with a warning |

The jobs of the last two rows took 9.5 to 9.8 s and 10.0 to 11.6 s with the comparison, against 8.5 and 8.3 s for
the one job of each without it.

## How the newest version is scored

These alternatives were rejected by reasoning and not built.

| Option | Why not |
|---|---|
| Rotate its rows like the job's | The engine's routes and parcels have one row size, and the version may have another rank |
| Score it on the coordinator or the client | One node would hold the whole model (P7) |
| Use the rows of the warm start | A job may have none, and a warm start rescales and blends them |
| One pass for all 65,536 users | Each segment reports 20 candidates per user and model: about 20 GB at the coordinator for 500 segments (calculated) |

So ingest places the version's item rows and the rows of the sampled users, and passes score 2,048 users at a time.
The test is paired, which is what removes the noise: after a warm start the difference has a standard error of
0.0003 to 0.0004 on 6,000 to 9,000 users, or 1% of NDCG. Two seeds differ by 0.001 on 4,096 users. The comparison
ends once the result is four standard errors from the limit. Its cost at 500 workers has not been measured.

## Enough users in two passes

The batches above have been replaced. They needed up to 33 passes, and the metric that a job recorded still came from 512 users at
d = 2,048, so thresholds and the fallback below could not see a loss under about 10%. The last epoch now ranks 32,768 users, and the
comparison ranks only the previous version, for the same users, in one pass. At 2.5M generated plays, 2.5 standard errors of the paired
difference are then under 2% of NDCG@10.

| Cost of 32,768 users | Plain | Now |
|---|---|---|
| The pass that every worker receives | 8.9 MB | 3.9 MB, with rows rounded to about 7 bits per factor |
| Candidates of the model and of popularity | 21 MB from each segment (calculated) | Only those above a bound: the user's 20th score among about 2,048 of the most rated items |

Planning that pass took 0.35 to 0.8 core-seconds at 400M plays, whatever the number of workers. A column of 30,000 items took 0.12
core-seconds, and one of 470 items 0.02, most of it allocations per user and merging; flat arrays and merging only sums of similar size
halved that.

Rejected by reasoning: ranking only the popular items, which is not exact where tastes are narrow, and counting the items above each
validation item, which needs the users' rows in two passes.

**One rule.** The paired test decides, unless a known bias of the version's score could explain its outcome; then the same test runs on
the recorded metric. The two biases below remain separate conditions. The version's own drop from its recorded metric would be one
measurement for both, but a harder night of validation rows causes that too.

Three constants remain. These ways to remove one were rejected by reasoning, since each changes a verdict:

| Option | Why not |
|---|---|
| No `kMinPairShare`: any loss of pairs is a bias | A sliding window would lose the paired test on every night with fewer rows |
| No `kMinGainShare`: the model's gain over the baseline must be significant | After a wrong join of users, item biases still give a gain that a large sample makes significant |
| One share for both | 0.8 takes a harder night for lost structure, and 0.25 misses a job with half of the pairs |

## What the same rows do not fix

- **A version that trained on them.** Another seed holds out other pairs. The version then scored 0.042 to 0.047
  against 0.031 to 0.036 for an equal model, so it would have refused every night. Scoring only the pairs that both
  held out leaves a hundredth of them at a fraction of 0.01. The gate therefore lets the recorded metric overrule.
- **Training items that the job lacks.** With a random tenth of the rows, the version scored 0.016 instead of 0.029,
  because its other training items are not left out of its ranking. The cut model's 0.010 was then within 2.5
  standard errors (0.003 each), and the paired test alone would have committed what 0.2.0 refused. So a job with
  clearly fewer pairs must match the recorded metric too.

## Early stopping

Each replica copies its rows at the start of the epoch after a best one. Saving every best epoch as a checkpoint
needs no memory, but writes the model to three disks after most epochs, and restoring it needs a new ingest.
Checkpoints with both sets of rows would double their size and change the shard format. Instead only a best epoch
can be a checkpoint, which delays one by at most `--early-stopping` epochs.

## The time of the bounds

Ranking 16,000 users instead of 2,048 made `dsgd train` of 1M plays a third slower. In a profile on 5 CPUs of a shared Ice Lake, one thread spent 0.62 of 2.1 s
in `PlanRanking`, which ranked the popular items exactly, and merging statistics took 0.38 s.

A bound needs neither ids nor the exact 20th score. It now comes from one matrix product and the maxima of 64 groups of items, less a margin for rounding.
With 128 groups that took 0.23 s. Merging the sampled rows as one array, and not copying the first operand, reduced the merges to 0.25 s. The metrics did not change.

| Seconds in all, alternating | |
|---|---|
| Release 0.3.0, with 2,048 users | 1.45, 1.63, 1.47 |
| Exact bounds | 1.99, 2.04, 1.92 |
| Both changes, with 128 groups | 1.41, 1.36, 1.36 |

## A list of checks

This replaces the rules of "One rule" and "What the same rows do not fix" above.

**Problem.** The gate of 0.5.0 had eight tuned constants and 24 bug entries, and still published a log that had lost 17% of its users. A refusal discarded the
model, so each false alarm became an exception: five rules on bias, three diagnoses of changed ids, MinHashes of histories, and a second read of expired rows.

### Finding damaged input

| Option | Result |
|---|---|
| MinHashes of 512 users' and items' histories (0.5.0) | Blind to lost users. Needed 40% of exchanged ids in a window of 7 days, and rules for weekly episodes |
| A lower default of `--max-shrinkage` | Not built: growth elsewhere hides a lost market, and wrong ids keep the counts |
| 4,096 hashes of (user, item, day) | Not built: 32 KB in every revision of the run's state, and a shifted time zone would look like lost rows |
| **The 1,024 pairs with the smallest hashes, each with its last day** | 8 KB. Exactly 0 on all 165 clean nights, so it needs no allowance for noise. Refuses 4 to 8% of damage |

The sample has no values, so ratings on a reversed scale keep it, and the new model's RMSE too. `rating_scale` finds those by the version's RMSE. The same check
for plays was rejected: with short-lived items a version loses over a quarter of its NDCG in a day.

### Knowing what the version trained on

| Option | Result |
|---|---|
| Read the expired days again (0.5.0) | 38 files, partitions had to be kept, and leaks by seed, fraction or refit still needed a fallback to the recorded metric |
| Ignore the expired pairs | [Passed a model that was 8% worse](../bugs/gate/gate-sliding-window.md) |
| All known items, as for `--publish-top-k` | Not built: 50 to 100 GB per version at 25B pairs (calculated), fetched every night |
| **The pairs of the users with the smallest hashes, up to 4M pairs or 64 MiB** | Exact for windows, seeds, fractions and refits. Above 4M pairs, only those users are compared |

The hash that orders users lost its seed for this; with another seed, the two samples of a large job would not overlap.

### False alarms

`bench/quality_gate.py LOG --rank=32 [--objective=plays] [--window-days=7] [--damage]`, with `--max-regression 0.05` and `--refit`. The generated logs have drifting
tastes and daily releases, and `--half-life=14d`. "By time" cuts ml-latest-small into days of equal row counts; the other real logs have random days.

| Log | Window | Compared users | Nights | Refused | Without the allowance for the refit | If noise excused nothing |
|---|---|---|---|---|---|---|
| Generated plays | 28 | 5,000 | 21 | 0 | 0 | 0 |
| Generated plays | 7 | 5,200 | 15 | 0 | 0 | 0 |
| Last.fm 2k | 28 | 1,200 | 15 | 0 | 0 | 0 |
| Last.fm 2k | 7 | 1,700 | 10 | 0 | 7 | 0 |
| MovieLens ratings | 28 | 470 | 15 | 0 | 0 | 0 |
| MovieLens ratings by time | 28 | 6 to 21 | 21 | 0 | 0 | 0 |
| The same as plays | 28 | 6 to 21 | 21 | 0 | 0 | 3 |
| Another generated log, with warm starts | 28 | 3,400 | 15 | 0 | 0 | 0 |
| MovieLens ratings by time | 7 | 9 to 23 | 16 | 0 | 0 | 0 |
| The same as plays | 7 | 9 to 23 | 16 | 0 | 0 | 2 |

The last three were run only after the rules were final. The last two columns are calculated from the recorded checks.

- **Wrong guess: no rule on bias is needed.** The version has trained on 7 days and the scored model on 6. On a log with three pairs per user that cost 7%. One
  allowance remains, 1 - sqrt(pairs before the refit / pairs after it). A [sampled holdout](single-training.md) needs none,
  so only jobs that train twice get it. Granting it to changed hyperparameters too would pass the model that is 8% worse. So an
  equally good model of another rank can be refused in a window of a week, on the night of that change.
- **Wrong guess: an RMSE's noise follows the number of rows.** That refused 2 of 21 nights of MovieLens by time, whose rows come from about 14 users.
- **A regression within noise** passes with a warning, since refusing it costs the last column. Noise excuses at most 20%.
- **`metric_drop`** uses the median of 7 versions, so that one bad or unusual night does not move it. Clean nights with over 1,000 users dropped by at most 16%.
  With about 14 users the noise exceeds the NDCG itself, so it is skipped, unless the version had many users and the day is therefore damaged.

### One verdict

The input's checks are in the status from the end of ingest, but the job fails only after training. A refused job must have a model to keep, and an operator who
wants the workers back can cancel it.

**Not checked.** The model after a refit is scored [only on pairs that it trained on](../bugs/gate/refit-never-scored.md), until the next night's comparison. Exchanged items on the newest day of ratings raise the RMSE by under 20%.

The false alarms were counted on 165 clean nights of generated logs, Last.fm 2k and MovieLens, with windows of 7 and 28 days, and on 90 with 5 to 200 groups. None failed.

## A history per model

This replaces `metric_drop` and `newest_rows` above. [Three](../bugs/gate/damage-removes-evidence.md) [bug](../bugs/gate/calendars-switch-checks-off.md) [entries](../bugs/gate/days-that-never-arrive.md) have the causes:
missing evidence counted as a pass, and the baseline was whichever version was newest or kept. All users and each group now go through the same three checks.

| Where to keep it | Result |
|---|---|
| In each version's manifest | Not built: rollbacks would be free, but the bytes grow with the kept versions |
| **One record per model, updated when a job starts** | Every version is the newest at some job's start, so commits, promotions and imports need no hook, and a catalog of 0.6.0 fills it from its kept versions |

**Recall instead of NDCG.** NDCG@10 grows with a user's held-out pairs. On a generated log of 20,000 users:

| Held-out days | 1 | 2 | 3 | 7 |
|---|---|---|---|---|
| NDCG@10 | .077 | .086 | .096 | .135 |
| Recall@20 | .194 | .197 | .197 | .199 |

**The version's age.** Wrong guess: its recall falls like the share of the pairs that it knows. On the items that it has, it lost at most 5% in 11 days, on logs with 2% and 12% of new pairs per day, and that allowance passed
40% of exchanged items after five days. `newest_rows` now allows 1% per day and the fourth root of that share; the root is a guess for logs whose items die within days.

**Hits and launches.** A model without trends misses a recent hit, which halves its recall. So `metric_drop` takes the better of the job's scores with and without trends, and `newest_rows` the version's recall on
older items if that is higher by a ninth. The metric of all users is expected for the job's mix of groups.

### Chains of nights

`bench/gate_chains.py`: 28 nights of 16,000 users at rank 32, in a window of 14 days; a third each of ratings, plays that train twice, and sampled holdouts. It has no restorations. The rules were changed after seeds 0 to 7 and after the first
row. Nothing was tuned on the second; only the exception for a launched group came later. A loss is the largest one of all users and of any market with 300 scored users.

| Seeds | Healthy nights refused | Nights after a repair refused | Damaged nights refused | Committed with a loss over 20% |
|---|---|---|---|---|
| 102 to 113 | 1 of 182 | 1 of 26 | 51 of 99 | 2 |
| 201 to 212 | 0 of 162 | 2 of 29 | 35 of 107 | 20 |

Every older window was refused. So was every identical rerun of a job that trains twice, since the version has trained on its held-out rows.

**The goal of no harmful commit is not met.** In 15 of the 20 nights, from three chains, 20% of the items were renamed for a week, and NDCG fell by up to 97%, presumably because the trend favors the new ids. The known pairs fell by under 20%,
and once a night has committed, the version knows the wrong ids. The limit of `unknown_rows` was 0.15 in the first row, which refused a hit on a quiet day. `unknown_rows` now
[also counts vanished items](../bugs/gate/few-renamed-items.md), which leaves such renamings open only in small markets. Both refused repairs were of damage that had lasted 7 days. Also open: after a hit of over a week, ordinary nights fail `metric_drop` until one is promoted.

### After the turnover of the items

[That change](../bugs/gate/few-renamed-items.md#the-turnover-of-the-items) and [the allowances for hits](../bugs/gate/hits-refuse-nights.md) were tuned on seeds 0 to 10 with 8,000 users. Nothing was tuned on this row:

| Seeds | Healthy nights refused | Nights after a repair refused | Damaged nights refused | Committed with a loss over 20% |
|---|---|---|---|---|
| 900 to 911 | 1 of 170 | **3 of 29** | 59 of 98 | 0; the largest loss was 12% |

These chains renamed 20% of the items only once, for four nights, which were refused. The healthy night failed `regression`, at its threshold.
The three repairs failed `unknown_rows` in small markets, 11 to 19 days after a hit, whose tracks had presumably vanished. So after skipped days, 13 items may now vanish if none has arrived. That came after this row. With it, a rerun of those three chains refused no healthy or repaired night, and the same number of damaged ones, 17.
With the tuning seeds, `lost_pairs` also refused three repairs of damage that had been committed for 6 or 7 nights, as before.
