# Groups of users, and the slices of a ranking

**Problem.** A log that had lost a country, 17% of its users, passed the gate. One overall metric also hid markets that got only global hits, and the
baseline of overall popularity was a third as strong as a country's chart.

## The table

It may have a row for each of hundreds of millions of users, so it is read in splits, and each row travels to its user's stripe as a rating of the series
`kGroupSeries`, whose item is the group's name. It thereby shares the combiner, the replay after a lost worker, the content digest, the fingerprint and the
key of stored segments. Only the names and their counts are summed over all workers. A stripe keeps 2 bytes per user (`StripeData::user_groups`).

| Alternative, not built | Why not |
|---|---|
| Every worker reads the table | No node may hold all ids |
| A shuffle of its own | It needs its own replay and memory checks |
| Groups for the sampled users alone | The counts are what finds a lost country |

The limit of 256 groups bounds the status, the sample and the charts.

## Metrics

- **Ratings:** the evaluating pass sums each group's errors over all validation pairs.
- **Plays:** the uniform sample is unchanged, so the overall metric, early stopping and the model do not depend on the table, except with a [sampled holdout](single-training.md). Each group's next users by hash
  follow it, up to 2,048 per group and 65,536 in all. They are ranked only for a model that the job may keep.
- **Recent pairs.** A copy of the last week's rows would add a quarter to the shuffle, and a series of their own would divide a pair's exact sum and change its
  bits. So a recent row has its own `Term`. Wrong first idea: a pair is recent if any of its rows is. An old item with one loyal listener was then new.
  It is now recent if all are, which also suits a metric on first plays.
- **Charts** count about 32,768 users of a group, in an exchange that plays did not use. A chart of only the ranked users was rejected as too noisy for small groups.

`dsgd train` on 20M generated plays of 400,000 users in 50 countries with separate catalogs; rank 64, 4 epochs, 3 cores of a loaded host, three alternating runs.
All models have the same digest, and an NDCG@10 of .0102.

| | CPU seconds | Peak MB | Baseline's NDCG@10 |
|---|---|---|---|
| Release 0.5.0 | 11.0, 10.1, 10.1 | 590 | .0017, overall popularity |
| With the slices | 11.7, 11.6, 11.0 | 600 | .0032, recent popularity |
| With 50 groups, which add 42,800 ranked users | 18.5, 15.3, 16.1 | 910 | .0170, the country's chart |
| With a table of 30M rows (one run) | 28.2 | 3,760 | The same |

The cost of the further users does not grow with the log's users or epochs, except under early stopping. A row of the table takes about 100 bytes during ingest.

## Checks

A group's threshold is the larger of the overall one and its noise, with Bonferroni's correction for a false alarm in 0.2% of the jobs per kind of check.
The metric's noise comes from the baseline's standard error, because that of a collapsed metric is near 0. The number of a group's pairs is not checked, since one bot
can halve it.

`bench/quality_gate.py LOG --user-groups TABLE` refused none of 90 clean nights. The generated logs are those of `tests/support/markets.py`, with 25% fewer rows on
weekdays and on random holidays of each country. The real logs have no countries, so their days and groups are random.

| Log | Groups, and their users | Nights | Metric checks skipped | Largest value / threshold |
|---|---|---|---|---|
| Generated plays | 40, of 100 to 4,000 | 30 | 70% | 0.63 |
| Generated plays | 200, of 62 to 1,500 | 15 | 94% | 0.53 |
| Generated ratings | 12, of 72 to 3,000 | 15 | 3% | 0.73 |
| Last.fm 2k | 5, of about 90 to 850 | 15 | 20% | 0.55 |
| MovieLens ratings | 5, of about 30 to 270 | 15 | 0% | 0.26 |

The counts decide from about 40 users on. An NDCG needs a few hundred, so with over 100 groups the sample finds little but a collapse.
