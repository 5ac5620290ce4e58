# Two epochs of ratings after a core start

## Problem

2B ratings trained for 36 to 42 s on 8 x 8 cores, and for 27 to 38 s on 64 x 8. The guess was that workers wait for flow control and
round trips. A timeline of each pass, with samples of every host's processors, showed otherwise. Single runs on virtual machines, seed 11:

| Seconds | Core | Fit of the users | Epoch | Validation | Commit |
|---|---|---|---|---|---|
| 8 x 8 | 2.2, mostly page faults | 2.4 | 9.3, 8.1, 8.0 | 0.5 | 1.1 |
| 64 x 8, with 4 times the spacing | 0.8 | 0.6 | 6.7, 6.2 | 1.1 | 0.3 |

On 8 x 8 the processors are the limit: 48 core-seconds per worker and epoch, or 64 ns per rating and replica. On 64 x 8 the median host is 70% idle,
and the queue forms before hosts that lose 30 to 50% of their time to the hypervisor. Fewer epochs help in both cases.

## What failed in the ring

The settings alternated between the epochs of one job on 64 x 8. None differs from the first by more than the drift of the hosts.

| Setting | Seconds per epoch |
|---|---|
| Unchanged | 6.7, 6.2, 4.9, 7.0 |
| A window of 106 sub-epochs, not 26 | 8.0, 5.0 |
| All rows from every third worker | 5.3 |
| Both | 7.0, 6.8 |
| That window, a quarter of the holding period, and one column per update | 5.1, 5.2 |
| All but the window | 6.3 |
| All | 6.7, 5.6 |

On 8 x 8, twice the window gave 35.6 s of training against 30.9, while one host had more stolen time.

The slowest of the 64 hosts still sent 376 MB of the usual 450, with a delivery time of 160 ms against about 20. Its compute threads are mostly idle, so
it does not count as loaded, and most outstanding requests are for parcels that do not exist yet. Choosing feeders by delivery time was not tried.

## The schedule

Percent RMSE against the former three epochs, one seed. The head and the core were reduced to model a large job: the head has 45 to 48% of the
generated ratings and 72 to 76% of the real ones. All five sets took part in the choice.

| Two epochs | `clusters` 20M | `spectrum` 20M | MovieLens 10M | goodbooks | 10M, `noise=0.1` |
|---|---|---|---|---|---|
| The former schedule | +1.03 | +0.88 | +0.31 | +0.25 | +12.4 |
| Only the item Gramian scaled up for the untrained items | +0.71 | +0.48 | +0.27 | +0.23 | +10.3 |
| Only 0.7 times the first learning rate | +0.98 | +1.27 | +0.38 | +0.34 | +2.8 |
| Only 0.7 times the second threshold | +0.78 | +0.25 | +0.24 | +0.18 | +10.9 |
| Only a rate that falls to a third within the last epoch | +0.47 | +0.74 | +0.15 | +0.11 | +10.5 |
| The three rules below | -0.19 | +0.38 | +0.14 | +0.16 | -1.6 |
| Those, and 4 times the spacing: 85 bytes per item, not 107 | -0.13 | +0.46 | +0.17 | +0.20 | -1.6 |
| **Those, 0.8 times the threshold, and a bound on the rate** | -0.13 | +0.08 | +0.13 | +0.17 | -2.2 |

- **The first epoch keeps the core's basis and statistics.** The dataset's own had counted the untrained items, which made every
  dimension look a third as strong.
- **The second epoch takes the noise from the core too.** The first epoch's error was 0.64 where the core's was 0.48.
- **The rate is constant for half of the epochs, and then falls with every sub-epoch,** to a quarter.

The bound matters for data with little noise. The rate rises as the error falls, which suits accumulators that hold a first epoch's large errors. After
a core start they do not, and the steps were unstable.

Under the three rules, one epoch loses 0.8 to 0.9% on the real sets, and a third gains 0.2%. Fitting the users to half of their head ratings loses
up to 0.05% on them, and no fit 0.3%. A search over 21 constants gained 0.2% on them, by scaling accumulators and penalties; it was not adopted.

At full size the spacing costs more: 2B `clusters` ratings reach .5622 with 4 times the spacing and .5616 with **twice** the spacing, which was chosen.
The former three epochs reached .5610. At rank 32, 250M ratings with `noise=0.02` went from .258 to .113.

**Remaining loss.** With `noise=0.02`, 10M ratings reach an RMSE of .113, against .088 after five epochs from random rows. Five epochs after the core reach .082.
