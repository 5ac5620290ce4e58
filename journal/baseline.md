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
