# Baseline

The first version that ran the whole job on a cluster is commit
`ec8b6931dfa3155247ecef2f0f43978b441d9fc2`. Later versions are measured against it.

It is not textbook DSGD: it already has sparse rotation, fp16 rows, dataflow scheduling and three
replicas. The gains of those are measured with switches, in the entries about them.

`bench/cluster_job.py --objective OBJECTIVE`: 100M generated ratings from Parquet, rank 128, d = 128,
with validation, five meta nodes and 8 workers of 4 threads on one otherwise idle 32-core virtual
machine (AMD EPYC, family 25). Three runs each, in seconds. The host took CPU time from the machine
during the third ratings run and the last two plays runs.

| | Ingest | Epoch | Commit | Submit to commit | Export |
|---|---|---|---|---|---|
| Ratings, 8 epochs, RMSE 0.5913 | 1.07, 1.17, 1.35 | 1.76, 1.83, 2.11 | 0.14, 0.09, 0.10 | 15.3, 15.9, 18.4 | 0.76, 1.14, 1.33 |
| Plays, 12 epochs, NDCG@10 0.0499 | 1.14, 1.22, 1.01 | 2.91, 3.68, 2.69 | 0.09, 0.10, 0.09 | 36.1, 45.5, 33.3 | 1.02, 1.05, 0.97 |

An epoch sent 591 MB for ratings (the validation pass included) and 526 MB for plays.

`dsgd train` on the same rows from the synthetic source, 32 threads, without validation:

| | Ingest | Epoch | Total |
|---|---|---|---|
| Ratings | 0.87, 0.98, 1.46 | 0.33, 0.35, 0.58 | 3.97, 4.29, 6.80 |
| Plays | 0.94, 1.63, 0.82 | 0.48, 0.63, 0.42 | 7.30, 9.86, 6.31 |

The cluster's epoch was 5.3 times that of `dsgd train`, where three replicas explain 3.

## Against 9b3e732

Three alternating runs on an idle 32-core AMD EPYC (family 25), with each version's default epochs. Seconds:

| Job | Baseline: epoch | Total | 9b3e732: epoch | Total |
|---|---|---|---|---|
| Cluster, 100M ratings (8 and 5 epochs) | 1.59, 1.62, 1.59 | 13.86, 14.05, 13.90 | 1.57, 1.56, 1.48 | 8.94, 8.94, 8.41 |
| Cluster, 20M plays (12 and 7) | 0.65, 0.68, 0.62 | 8.09, 8.44, 7.77 | 0.42, 0.44, 0.41 | 3.33, 3.41, 3.16 |
| `dsgd train`, 100M ratings (8 and 5) | 0.30, 0.30, 0.30 | 3.72, 3.64, 3.62 | 0.38, 0.41, 0.36 | 2.99, 3.16, 2.90 |

## Against the releases

`taskset -c 0-7 bench/compare_releases.py CHECKOUT... --seed 53`, on an otherwise idle 32-core AMD EPYC (Zen 3, AVX2). The commits are
ec8b693, 156fe44, 4c4b618 and 113402a, all built with the last one's `environment.yml`. Nothing was tuned on this seed. Each release has its default
epochs. Three alternating runs, in wall seconds. Python starts from a DataFrame, and the cluster has four workers and five meta nodes.

| Input | Interface | Baseline | 0.2.0 | 0.3.0 | **0.4.0** | RMSE or NDCG@10, in that order |
|---|---|---|---|---|---|---|
| 1M ratings | `train` | 0.32, 0.31, 0.30 | 0.32, 0.32, 0.35 | 0.34, 0.39, 0.41 | 0.32, 0.31, 0.37 | .5699, .5549, .5542, .5542 |
| | Python | 0.39, 0.41, 0.42 | 0.49, 0.46, 0.52 | 0.47, 0.56, 0.53 | 0.51, 0.51, 0.48 | |
| | Cluster | 1.60, 1.48, 1.58 | 0.75, 0.88, 0.91 | 0.75, 0.86, 0.87 | 0.78, 0.85, 0.90 | |
| 1M plays | `train` | 0.53, 0.51, 0.54 | 0.40, 0.40, 0.38 | 0.33, 0.37, 0.35 | 0.35, 0.39, 0.29 | .1364, .1475, .1504, .1504 |
| | Python | 0.62, 0.65, 0.61 | 0.48, 0.52, 0.52 | 0.46, 0.44, 0.52 | 0.48, 0.44, 0.46 | |
| | Cluster | 2.10, 2.03, 1.98 | 1.15, 1.09, 1.12 | 0.94, 0.93, 0.95 | 0.93, 0.85, 0.95 | |
| 20M ratings | Cluster | 6.67, 6.69, 7.39 | 4.28, 4.50, 4.73 | 4.64, 4.94, 4.78 | 4.38, 4.41, 3.70 | .5890, .5573, .5572, .5572 |
| 20M plays | Cluster | 12.01, 14.01, 15.51 | 4.86, 7.10, 6.73 | 4.54, 5.87, 5.53 | 4.56, 5.35, 4.59 | .0812, .1018, .1012, .1011 |
| 50M ratings | `train` | 4.79, 4.73, 5.06 | 2.86, 3.02, 2.97 | 3.16, 3.15, 3.03 | 3.04, 3.32, 3.28 | .5922, .5600, .5596, .5596 |
| | Python | 8.70, 8.31, 7.70 | 7.27, 6.30, 6.03 | 6.70, 6.28, 6.10 | 6.80, 6.20, 6.20 | |
| 50M plays | `train` | 8.44, 8.25, 8.23 | 3.33, 2.84, 2.91 | 3.62, 3.54, 3.37 | 3.24, 3.64, 3.23 | .0668, .0955, .0971, .0971 |
| | Python | 11.05, 11.46, 11.16 | 6.11, 6.24, 5.71 | 6.69, 6.07, 6.26 | 6.34, 5.98, 6.45 | |
| 250M ratings | `train` | | | 14.81, 15.78, 16.46 | 11.08, 11.63, 10.22 | .5600, .5624 |
| 250M plays | `train` | | | 17.73, 18.44, 18.09 | 10.76, 12.02, 12.20 | .0847, .0840 |

Up to 50M rows the ranges of 0.3.0 and 0.4.0 overlap in every row but the cluster's 20M ratings. The median of `train` on 50M ratings is 4%
higher in 0.4.0. Release 0.2.0 has the fastest `train` on both 50M inputs, at slightly lower quality, and the best NDCG on 20M plays.
Python takes about 3 s more than `train` on 50M rows in every release.
Only the 250M inputs get a core start, which saves 30 to 34% of the time and costs 0.4% of RMSE and 0.8% of NDCG (20,000 users, one seed).
They ran on a second machine of the same kind.

Each release evaluates its own model, since the baseline precedes 0.1.0 and its `model.json` lacks `weighted_item_ratings`, which the releases require.
On 2M plays, with that key added, each evaluator gave the same NDCG as that of 0.4.0 to 12 digits.
