# Release 0.6.0 against other programs

All runs are at rank 128, pinned to 8 cores of a 32-core AMD EPYC (Zen 5) virtual machine. The other 24 cores ran builds and tests, so memory, cache and disk were shared:
each section gives the load average. Timed runs alternate, and all are listed.

Two builds were used. **A** is e65624c5, or 70e3810a for quality. **B** is c2f54710, which has [the fix of the five epochs](../bugs/model/five-epochs-lose-markets.md).
That changes only models of plays with an odd number of epochs: the defaults on 30Music and Yelp gave the same NDCG with both.

## Quality on real data

The splits come from public repositories, and the project does not distribute them. Ratings hold out a random tenth. Plays hold out a fifth, or the last tenth for "by time";
Yelp, Gowalla and Amazon have LightGCN's splits. The references of ALS are those in `bench/plays_references.json`, and were not tuned again.

    bench/plays_quality.py DSGD SPLITS --row "" --row "--epochs 5" --row "--epochs 6" --seeds 3

| NDCG over tuned ALS, mean of three seeds | 30Music | By time | Amazon | goodbooks | Gowalla | Last.fm 2k | MovieLens 20M | Yelp |
|---|---|---|---|---|---|---|---|---|
| Users x items | 29k x 10k | 28k x 10k | 53k x 92k | 53k x 10k | 30k x 41k | 1.9k x 15k | 138k x 26k | 32k x 38k |
| 0.5.0, defaults | 1.008 | 1.006 | 1.020 | 1.043 | 1.015 | .997 | 1.013 | 1.030 |
| **A, defaults** | 1.007 | 1.006 | 1.015 | 1.043 | 1.014 | .997 | 1.013 | 1.027 |
| The same, seed 0 alone | 1.007 | 1.001 | 1.020 | 1.042 | 1.013 | .994 | 1.012 | 1.023 |
| 0.5.0, 6 epochs | 1.013 | .997 | 1.020 | 1.037 | 1.010 | .984 | 1.000 | 1.012 |
| A, 6 epochs | 1.010 | .997 | 1.015 | 1.037 | 1.009 | .985 | 1.000 | 1.011 |
| A, 5 epochs | 1.039 | 1.003 | 1.046 | 1.019 | 1.011 | .994 | .981 | 1.014 |
| B, 5 epochs | 1.041 | 1.003 | 1.049 | 1.018 | 1.015 | .989 | .985 | 1.012 |

    bench/ratings_quality.py DSGD SPLIT... --sweep

| RMSE | Default (epochs), in A and in 0.5.0 | 8 times the epochs | Best of the sweep | LIBMF: stored, and rerun with those settings |
|---|---|---|---|---|
| MovieLens 10M | .7687 (7) | .7659 | .7658 | .7718, .7720 (`-l2 0.035 -r 0.035`) |
| goodbooks | .7863 (8) | .7869 | .7856 | .7884, .7882 (`-l2 0.06 -r 0.05`) |
| ml-latest-small | .8203 (20) | .8170 | .8175 | |
| MovieLens 10M by time | .7612 (7) | | | |

The other six sets of [release 0.3.0](release-0.3.0-quality.md) were not rerun. With A, `bench/trend_quality.py` reproduced dsgd's figures for the three real logs of [the trends](../design/item-trends.md#results); their ALS was not rerun.

## Quality on generated data

`bench/default_quality.py`, with A: all 33 sets of ratings have 0.5.0's RMSE to four decimals, from 6.8% below the reference to 2.9% above. The 13 sets of plays are within 0.4% of 0.5.0,
from 10.8% below tuned ALS (100 users) to 5.1% above.

Only large inputs get five epochs. These are `synthetic:ratings=N,kind=plays,seed=61,shape=SHAPE` with default options, evaluated on the same 50,000 users:

| NDCG@10; recall@20 | 0.5.0 | A | B |
|---|---|---|---|
| 50M, `clusters` | .0950; .1554 | .0959; .1554 | .0966; .1562 |
| 50M, `spectrum` | .0613; .1020 | .0619; .1015 | .0611; .1005 |
| 250M, `clusters` | .0839; .1337 | .0833; .1324 | .0840; .1334 |
| 250M, `spectrum` | .0506; .0819 | .0501; .0797 | **.0496; .0791** |

**The last row loses 2.0% and 3.4%**, with one seed. At 1B `spectrum` plays, six epochs have 1.002 of A's five (standard error .003); B was not run there.
The figures of [the short schedule](../design/short-schedule.md) for event logs and MovieLens's new items are also from before B.

## Quality against time

    bench/quality_against_time.py OLD_DSGD NEW_DSGD --output docs/images/quality-against-time.svg

Load 63 to 86. The times are of A. The picture has them with the NDCG of B, which does the same work.

| Epochs | 0.5.0, seconds | A, seconds | NDCG@10: 0.5.0 | A | B |
|---|---|---|---|---|---|
| 3 | 13.0, 13.1, 13.2 | 9.6, 10.2, 10.0 | .0398 | .0683 | .0408 |
| 4 | 14.7, 17.2, 13.1 | 12.3, 11.9, 10.9 | .0648 | .0647 | |
| 5 | 16.2, 17.7, 14.3 | 12.4, 12.6, 12.8 | .0855 | .0853 | .0861 |
| 6 | 16.7, 17.4, 18.6 | 13.8, 14.7, 14.4 | .0862 | .0860 | |

The default job is 1.4 times as fast. Popularity has .0482, so B gives up A's usable model at three epochs, which is no default.

## `implicit` ALS

    OPENBLAS_NUM_THREADS=1 bench/time_against_implicit.py DSGD SPLITS NAME...

Version 0.7.3, compiled with `-O3 -march=native`, against A. Load 70 to 140. Seconds to 0.99 of tuned ALS's NDCG; with five epochs, B's mean also reaches that on these sets.

| | ALS: iterations, seconds | dsgd: epochs, seconds of training | Ratio of medians | dsgd's whole job |
|---|---|---|---|---|
| 30Music | 3: 0.94, 1.06, 0.79 | 4: .075, .066, .057 | 14 | 0.34, 0.32, 0.30 |
| MovieLens 20M | 8: 23.9, 28.1, 27.3 | 6: .536, .523, .531 | 51 | 1.18, 1.10, 1.15 |
| goodbooks | 5: 4.42, 4.27, 4.25 | 4: .127, .131, .140 | 33 | 0.47, 0.43, 0.47 |
| Yelp | 6: 2.64, 2.73, 3.37 | 5: .130, .125, .126 | 22 | 0.43, 0.37, 0.46 |
| Gowalla | 4: 1.95, 1.77, 2.00 | 5: .111, .113, .122 | 17 | 0.39, 0.40, 0.39 |
| Amazon | 5: 4.59, 4.68, 4.99 | 5: .199, .212, .212 | 22 | 0.57, 0.59, 0.57 |
| 30Music by time | 7: 2.21, 2.51, 2.49 | 5: .102, .096, .088 | 26 | 0.35, 0.39, 0.35 |

For 0.3.0 on an idle machine the ratios were 9 to 45. ALS is 1.2 to 1.8 times slower here than it was there, so the higher ratios show no gain of dsgd.

## LIBMF

    bench/compare_libmf.py LIBMF_DIRECTORY --directory DIR --ratings 50000000 --threads 8 --max-epochs 8

Its AVX build, against A. Load 87 to 89. For an RMSE of 0.5686 LIBMF needs 5 epochs, and dsgd 3.

| Seconds | LIBMF | `dsgd train` | Speed-up: median (worst) | 8 local workers, three replicas | Speed-up |
|---|---|---|---|---|---|
| Per epoch | 1.06, 1.26, 1.24 | 0.24, 0.29, 0.29 | 4.3 (4.3); the target of 5 is missed | 1.57, 1.61, 1.46 | 0.79 (0.68); the target of 1 is missed |
| To that RMSE | 5.3, 6.3, 6.2 | 0.73, 0.88, 0.86 | 7.2 (7.2) | 4.7, 4.8, 4.4 | 1.3 (1.1) |
| From text to saved model | 58, 60, 59 | 2.7, 2.8, 2.9 | 21 (20) | 9.0, 9.3, 8.8 | 6.4 (6.4) |

## Spark ALS

    compare() { bench/compare_spark.py SPARK_PYTHON --directory DIR --no-search --spark-options='--memory 24g' "$@"; }
    compare --objective ratings --spark-iterations 3 --dsgd-epochs 2
    compare --objective plays --spark-iterations 2 --dsgd-epochs 4

Spark 4.1.2 in local mode with 8 blocks, against B on 8 local workers with three replicas: 20M generated rows, from Parquet to saved factors. Spark has [the settings of the earlier comparison](spark-comparison.md), and was not tuned again.

| | Spark: quality, seconds | dsgd: quality, seconds | Speed-up: median (worst) | Load |
|---|---|---|---|---|
| Ratings, RMSE | .5950: 224, 223, 235 | .5856: 4.8, 4.7, 4.8 | 47 (47); the target is 30 | 62 to 264 |
| Plays, NDCG@10 | .0868: 148, 142, 144 | .0987: 5.1, 4.4, 4.1 | 32 (29); the target is 10 | 264 down to 21 |

During the runs on ratings, quality runs used the same cores at idle priority. The earlier 128x and 61x were on 32 cores, of which Spark used half, so they are not comparable.

## Faiss

    bench/compare_top_k.py MODEL --sides user --exclude-rated TRAIN

Faiss 1.10.0's `IndexFlatIP` against B, for the top 10 of all users. Load 15 to 21. dsgd's time is the whole command. Faiss's is the search alone, scaled up from 33,360 users in the first row. Scores agree to 1e-6.

| Seconds | Users x items | dsgd | Faiss | Ratio of medians; the target is 5 |
|---|---|---|---|---|
| 50M generated plays | 806k x 120k | 1.98, 1.84, 1.85 | 100, 102, 101 | 55 |
| MovieLens 20M | 138k x 26k | 0.69, 0.62, 0.68 | 3.52, 2.98, 3.75 | 5.2 |
| Yelp | 32k x 38k | 0.45, 0.44, 0.43 | 1.34, 1.29, 1.29 | 2.9, missed |
| 30Music | 29k x 10k | 0.38, 0.35, 0.32 | 0.38, 0.35, 0.35 | 1.0, missed |

## DuckDB

    bench/ingest_events.py DIR 10-integer 10-text

100M events of 10M pairs from Parquet. DuckDB 1.5.1 only sums the plays of each pair; dsgd's ingest is that of A. Load 15 to 62. The script prints the range of its three runs.

| Log | dsgd: seconds, CPU seconds, peak memory | DuckDB |
|---|---|---|
| Integer ids | 2.4-3.3, 16-17, 0.5 GB | 4.2-4.7, 21-22, 5.0 GB |
| Text ids | 4.3-5.2, 29-31, 0.5 GB | 12.2-19.2, 61-67, 13.4 GB |

**The lead over DuckDB is smaller than [for 0.4.0](release-0.4.0-figures.md#ingest-against-duckdb):** by the fastest runs 1.8 and 2.8 times, against 2.1 and 3.8. That was another machine, and the releases
were not alternated, so it is open whether ingest has become slower. The log in random order was not measured.
