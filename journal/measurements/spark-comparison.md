# A local cluster against Spark ALS

The target is 30x at equal RMSE and 10x at equal NDCG@10: 20M generated ratings, rank 128, the same cores,
from Parquet input to saved factors. Spark 4.1.2 runs in local mode; dsgd runs 8 workers with three
replicas and default options except `--epochs`. Neither the JVM's nor the cluster's start is timed.

    micromamba create -p ../spark -c conda-forge pyspark=4.1.2 openjdk=17 python=3.12 openblas
    compare() { .env/bin/python bench/compare_spark.py ../spark/bin/python --directory ../spark-data --no-search "$@"; }
    compare --objective ratings --spark-iterations 3 --dsgd-epochs 2
    compare --objective plays --spark-iterations 2 --dsgd-epochs 6 --spark-options='--blocks 16'
    compare --objective plays --only dsgd --dsgd-epochs 4

## Result

Three runs of each row (each with `--runs 1`) on an otherwise idle 32-core AMD EPYC. The rows of one series
alternated. Each series had a fresh machine of that type. Series 4 (family 25) has only two runs of Spark on
ratings, because a third would have exceeded the series' time limit, and its quality is truncated, not rounded.

| | Series | Passes | Quality | Seconds | Of which to commit |
|---|---|---|---|---|---|
| Ratings, Spark, 32 blocks | 1 | 3 | RMSE 0.5951 | 161.7, 161.5, 171.1 | |
| Ratings, dsgd at cf97ebf | 1 | 2 | RMSE 0.5826 | 1.28, 1.35, 1.36 | 1.06, 1.14, 1.16 |
| Ratings, dsgd at 0e68898 | 2 | 2 | RMSE 0.5881 | 1.35, 1.40, 1.39 | 1.13, 1.16, 1.14 |
| Plays, dsgd at cf97ebf | 1 | 8 | NDCG 0.0880 | 3.10, 3.16, 3.17 | 2.89, 2.94, 2.96 |
| Plays, Spark, 16 blocks | 2 | 2 | NDCG 0.0876 | 122.3, 116.5, 117.3 | |
| Plays, dsgd at 0e68898 | 2 | 10 | NDCG 0.0977 | 3.82, 3.80, 3.63 | 3.59, 3.57, 3.41 |
| Plays, dsgd at c88dadc | 3 | 6 | NDCG 0.0922 | 2.66, 2.66, 2.51 | 2.40, 2.41, 2.30 |
| Plays, dsgd at c88dadc | 3 | 5 | NDCG 0.0880 | 2.51, 2.26, 2.27 | 2.25, 2.05, 2.03 |
| Ratings, Spark, 32 blocks | 4 | 3 | RMSE 0.5950 | 163.0, 174.1 | |
| Ratings, dsgd at 9b3e732 | 4 | 2 | RMSE 0.5876 | 1.28, 1.35, 1.33 | 1.05, 1.10, 1.09 |
| Plays, Spark, 16 blocks | 4 | 2 | NDCG 0.0875 | 120.0, 113.8, 117.1 | |
| Plays, dsgd at 9b3e732 | 4 | 3 | NDCG 0.0680 | 1.75, 1.78, 1.64 | 1.51, 1.53, 1.41 |
| Plays, dsgd at 9b3e732 | 4 | 4 | NDCG 0.1017 | 2.05, 1.92, 1.84 | 1.79, 1.69, 1.61 |
| Plays, dsgd at 9b3e732 | 4 | 5 | NDCG 0.1013 | 2.41, 2.40, 2.08 | 2.16, 2.14, 1.86 |
| Plays, dsgd at 9b3e732 | 4 | 6 | NDCG 0.1020 | 2.51, 3.04, 2.49 | 2.22, 2.75, 2.24 |

Ratings: **128x** and 129x in the two pairs of series 4, and 119-126x within series 1. That may
understate Spark: it kept only about half of the cores busy with 32 blocks, and the block count was not tuned
at this size. With 10 blocks on a shared machine the same job took 1,278 CPU-seconds. Spread perfectly over 32
cores, that would be 40 s, or 30x (a projection).

Plays: **61x** by the medians of series 4 (58-64x by round) with 4 epochs, the fewest that exceed Spark's best
NDCG (0.0890, with 12 blocks on a shared machine). With 6 epochs the ratio is 47x (37-48x). Spark kept about 14
cores busy in earlier runs, and a run with 32 blocks exceeded a 230 s timeout. Its job took 873 CPU-seconds with 12
blocks. Perfect scaling would give 27 s, or 14x (a projection).

## Tuning Spark

On a shared, overloaded machine, so only quality and CPU time are comparable. Ratings are centered, and
plays get dsgd's weights, log(1 + count) over its mean.

| 2M ratings | Results |
|---|---|
| CPU-seconds of one iteration | OpenBLAS through JNI 78, Java's vectorized BLAS 61, Java LAPACK too 59 |
| RMSE by `regParam`, 4 iterations | 0.02: 0.616, 0.035: 0.591, **0.05: 0.586**, 0.07: 0.597, 0.1: 0.633 |
| RMSE by iterations | 1: 0.906, 2: 0.607, **3: 0.588**, 4: 0.586, 8: 0.587 |
| NDCG by (`regParam`, `alpha`), 3 iterations | (0.03, 3): 0.109, (0.1, 1): 0.137, (0.1, 3): 0.121, (0.1, 10): 0.098, (0.3, 3): 0.131, (0.3, 10): 0.112, (0.5, 1.5): 0.094, (1, 3): 0.083 |

The best `alpha` grows as the matrix gets sparser. At 20M and 2 iterations, (1, 10) gave NDCG 0.077 and
**(0.3, 5)** gave 0.089. Spark's iteration counts come from these tables, not from the script's search.

## dsgd's quality at 20M

| Objective | Commit | By `--epochs` |
|---|---|---|
| Ratings, RMSE | cf97ebf | 1: 0.662, 2: 0.583, 3: 0.567, 8: 0.558 |
| Plays, NDCG | cf97ebf | 5: 0.063, 6: 0.082, 7: 0.085, 8: 0.088, 9: 0.088, 11: 0.086 |
| Plays, NDCG | 0e68898 | 5: 0.088, 6: 0.092, 7: 0.095, 8: 0.097, 10: 0.098 |
| Plays, NDCG | 9b3e732 | 3: 0.068, 4: 0.102, 5: 0.101, 6: 0.102 |

The defaults of cf97ebf overfit generated plays. By `dsgd evaluate` at 20M, 16 epochs gave 0.082 and 9 gave
0.087, and 9 with `--regularization 1` gave 0.093. On Last.fm, 0.75 cost nothing (0.270) and 1 cost 4% (0.261).
At 2M they reached 0.126 against tuned Spark's 0.137; that size was not measured again, nor was Spark with
more than 2 iterations at 20M.

A first search for the epoch counts passed `--grid-size 8`, on the wrong assumption that the grid does not
affect quality, and so chose 10 epochs for plays. With 10 epochs, grid sizes 8, 16, 32 and the default 64 give NDCG
0.089, 0.094, 0.095 and 0.098. For ratings that search gave RMSE 0.641 with 1 epoch and 0.586 with 2.
