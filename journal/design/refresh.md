# Refresh

**Problem.** Fold-in took one user per process and no items, so a new release had no vector until the next night.

## Design

`src/refresh` has the code. The events go through the ordinary ingest, so every input option applies and the rows depend on neither threads nor files.
One scan of each side of the model gathers the touched rows, the items' Gramian and a sample of 32,768 users. Then, with the kernels of the epochs:

1. Each active user's row shrinks by sqrt(old n / new n) and takes one dual step per pair.
2. The new items are solved from those users. Old items stay fixed.
3. The users of new items take the steps for those, so a user who has played only a release gets its direction.

The output has a model's layout, and with it the checksums, the atomic commit and S3. The key `refresh` keeps readers from taking it for a model.

## Options

Next-day NDCG@10 of the active users, with 3,000 users per night and 3 to 6 nights. Gowalla has random days, so its tastes do not change.

| | 30Music | MovieLens 10M | Generated log | Gowalla |
|---|---|---|---|---|
| Stale | .0338 | .0874 | .0788 | .0631 |
| Retrained | .0466 | .0926 | .0797 | .0650 |
| n estimated from the row's norm under its penalties | .0483 | .0934 | .0791 | .0639 |
| The same without step 3 | .0484 | .0932 | | |
| **The model's typical n for every user** | .0482 | .0996 | .0787 | .0637 |
| The same with `--event-weight 2` | .0562 | .1055 | .0775 | .0637 |
| With 4 | | | .0728 | .0620 |

A model does not store n. We had expected to need it, or a new column, but the typical n is as good. A higher weight is a trade-off, so the default is 1.
Without n, the users' Gramian is unweighted and so too small: on the generated log, new items score 1.4 to 1.6 times as high as after a retraining.
Step 3 changes no mean, and is kept for the users that it serves. Stepping old items gained more in a prototype, but needs their n and rewrites most of the item index.

**Trends.** All pairs of a new item are recent, so it gets the model's largest `trend_scale`. With the scale 1 instead, `all` in the table below is .1465 on MovieLens and .0727 on the generated log, whose new items are then never found.

## Quality

`bench/refresh_quality.py`, rank 128, 2,000 users per night and slice. Each cell is stale / retrained / **refreshed**.

| | 30Music, 6 nights | MovieLens 10M, 3 nights, exponent 0.25 | 50,000 generated users, 2 nights, exponent 0.5 |
|---|---|---|---|
| All | .0318 / .0390 / **.0396** | .1270 / .1473 / **.1904** | .0718 / .0728 / **.0723** |
| Active users | .0335 / .0452 / **.0467** | .1040 / .1222 / **.1830** | .0738 / .0760 / **.0734** |
| New users | .0120 / .0784 / **.0768** | .1500 / .1964 / **.2113** | .0166 / .0673 / **.0715** |
| New items | 0 / 0 / **0** | 0 / .0056 / **.1272** | 0 / .0103 / **.1237** |
| New items, ranked among themselves | .647 / .704 / **.708** | .039 / .340 / **.331** | .148 / .778 / **.812** |

A "day" of the real logs is an equal share of their rows. On the generated log, the active users gain nothing; the differences there are near the noise.

## Speed

The goal is 10M events a second on 8 cores, so 800 ns of CPU time per event. The steps take 30 ns per pair. The table below fits 230 ns per event and
3.5 µs per active user, for its id, two rotations and 512 written bytes, so the rate falls with the events per user.

`bench/refresh_speed.py`: a model of 2M users, text ids in Parquet, on 3 CPUs of a heavily loaded AMD EPYC. Only the CPU times are comparable.

| Events | Active users | CPU seconds | Without the 1.1 s of reading the model, per event | Peak MiB |
|---|---|---|---|---|
| 12.0M | 1.25M | 8.2 | 590 ns | 909 |
| 3.0M | 834K | 4.7 | 1,190 ns | 724 |
| 481K | 292K | 2.2 | 2,200 ns | 429 |
| 12K | 12K | 1.1 | | 219 |

Calculated for 8 cores, those are 13M, 7M and 4M events a second, so the goal holds from about 6 events per active user. Under less load, the first row took 2.8 to 3.3 s on
the 3 CPUs without the model, or 3.6 to 4.3M a second. Eight cores were not measured. The model has 1.2 GB.

`IdIndex` was a sixth of the profile, since text ids were not prefetched and one thread built it. Looking up blocks of ids in a table that all threads fill took
the reading of the model from 1.7, 2.1 and 2.7 s to 0.6, 0.7 and 1.1 s.

`bench/refresh_against_implicit.py`, 304K events of 31.5K users on one thread: the whole command takes 0.41, 0.41 and 0.44 CPU seconds, and `partial_fit_users` and
`partial_fit_items` of `implicit` 0.7.3 take 3.88, 3.90 and 3.32 s with their matrices ready. That is 7.5 to 9.5 times, and the goal was 10. dsgd's time includes its start and all reading and writing.

## What remains

Models of ratings are refused: their rows come from SGD, whose step sizes an export omits.
