# Quality of release 0.3.0

[The model's page](../../docs/model.md#quality) describes the methods.

## Real ratings

Test RMSE. The defaults were tuned on a part of the training rows of the first two sets, on the next three sets, and not on the rest. The first two defaults are the same in 0.4.0,
and their LIBMF figures come from a finer search.

| Data | Users x items | **Default** (epochs) | 8 times the epochs | Best of the sweep | Tuned LIBMF |
|---|---|---|---|---|---|
| MovieLens 10M | 70k x 11k | .7687 (7) | .7659 | .7658 | .7718 |
| goodbooks | 53k x 10k | .7863 (8) | .7869 | .7856 | .7884 |
| MovieLens 100K | 943 x 1.7k | .8906 (20) | .8913 | .8898 | .8966 |
| Yahoo! R3, selected ratings | 15k x 1k | 1.1606 (17) | 1.1564 | 1.1568 | 1.1741 |
| Last.fm 2k, logarithms of plays | 1.9k x 15k | .8240 (20) | .8267 | .8217 | .8744 |
| ml-latest-small | 610 x 9k | .8201 (20) | .8171 | .8177 | .8509 |
| MovieLens 1M | 6k x 3.7k | .8309 (13) | .8326 | .8307 | .8366 |
| 30Music, logarithms of plays | 29k x 10k | .3819 (11) | .3800 | .3805 | .3819 |
| FilmTrust | 1.5k x 2k | .7840 (20) | .7859 | .7822 | .8082 |

## Real plays

NDCG as a multiple of tuned ALS. The rows below **Defaults** are from release 0.3.0.

| | 30Music | MovieLens 20M | goodbooks | Yelp 2018 | Last.fm 2k | Gowalla | Amazon books | 30Music by time |
|---|---|---|---|---|---|---|---|---|
| Users x items | 29k x 10k | 138k x 26k | 53k x 10k | 32k x 38k | 1.9k x 15k | 30k x 41k | 53k x 92k | 28k x 10k |
| Tuned ALS, NDCG | .3123 | .4106 | .3374 | .0533 | .2715 | .1381 | .0329 | .0481 |
| **Defaults** (epochs) | 1.01 (12) | 1.01 (8) | 1.04 (10) | 1.03 (12) | 0.995 (20) | 1.01 (14) | 1.02 (12) | 1.00 (12) |
| `--epochs 6` | 1.01 | 1.00 | 1.03 | 1.01 | 0.98 | 1.01 | 1.02 | 0.99 |
| The same with `--grid-size 2048 --item-precision compact` | 1.01 | 0.99 | 1.03 | 1.01 | 0.98 | 1.01 | 1.02 | 1.00 |
| `--epochs 48` | 1.00 | 1.02 | 1.04 | 1.03 | 1.00 | 1.03 | 1.02 | 1.01 |

## Core start

| Generated data, seed 11, one run each | `clusters`: random rows | Core start | `spectrum`: random rows | Core start |
|---|---|---|---|---|
| 3B plays, 8 or 2 epochs: NDCG@10 of 50,000 users | .0717 | .0713 | .0405 | .0409 |
| The same among items outside the most played 5% | .199 | .265 | .284 | .283 |
| 2B ratings, 5 or 2 epochs: RMSE | .5600 | .5616 | .7364 | .7344 |

The columns for random rows are the models of release 0.3.0; `bench/generated_plays_quality.cc` prints the plays' figures.
