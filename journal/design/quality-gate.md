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
