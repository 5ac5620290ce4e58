# A local cluster against Spark ALS

The target is 30x at equal RMSE and 10x at equal NDCG@10: 20M generated ratings, rank 128, the same cores,
from Parquet input to saved factors. Spark 4.1.2 runs in local mode; dsgd runs 8 workers with three
replicas and default options except `--epochs`. Neither the JVM's nor the cluster's start is timed.

    micromamba create -p ../spark -c conda-forge pyspark=4.1.2 openjdk=17 python=3.12 openblas
    compare() { .env/bin/python bench/compare_spark.py ../spark/bin/python --directory ../spark-data --no-search "$@"; }
    compare --objective ratings --spark-iterations 3 --dsgd-epochs 2
    compare --objective plays --spark-iterations 2 --dsgd-epochs 8

## Result

Three alternating runs (each with `--runs 1 --only PROGRAM`) on an otherwise idle 32-core AMD EPYC, at cf97ebf.

| | Passes | Quality | Seconds | Of which to commit |
|---|---|---|---|---|
| Ratings, Spark | 3 | RMSE 0.5951 | 161.7, 161.5, 171.1 | |
| Ratings, dsgd | 2 | RMSE 0.5826 | 1.28, 1.35, 1.36 | 1.06, 1.14, 1.16 |
| Plays, Spark | 2 | NDCG 0.0890 (shared machine) | Not measured: the runs reached their time limit first | |
| Plays, dsgd | 8 | NDCG 0.0880 | 3.10, 3.16, 3.17 | 2.89, 2.94, 2.96 |

Ratings: **119-126x**. That may understate Spark: it kept only about half of the cores busy with 32 blocks,
and the block count was not tuned at this size. With 10 blocks on a shared machine the same job took 1,278
CPU-seconds. Spread perfectly over 32 cores, that would be 40 s, or 30x (a projection).

Plays: **the target is not confirmed**. Spark's job took 873 CPU-seconds with 12 blocks. Perfect scaling
would give 27 s, or 8.6x, and the ratio of wall time to CPU time that ratings showed would give 110 s, or
35x (both projections).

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

| Objective | By `--epochs` |
|---|---|
| Ratings, RMSE | 1: 0.662, 2: 0.583, 3: 0.567, 8: 0.558 |
| Plays, NDCG | 5: 0.063, 6: 0.082, 7: 0.085, 8: 0.088, 9: 0.088, 11: 0.086 |

On ratings dsgd is the more accurate program. On generated plays tuned Spark is: at 2M it reaches 0.137
against 0.126. dsgd's default overfits these data. By `dsgd evaluate` at 20M, 16 epochs gave 0.082 and 9
gave 0.087, and 9 with `--regularization 1` gave 0.093. On Last.fm, 0.75 costs nothing (0.270) and 1 costs
4% (0.261).
