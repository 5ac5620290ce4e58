# The core start

## Problem

From random rows, 25B plays needed eight epochs, which moved 7.9 TB. The first half of them only found the subspace.
Passes over a sample of the users and the popular items find it too, but on the ring even a small pass is slow:
with 512 workers and d = 2,048, an epoch of only 200M plays took 34 s in release 0.3.0.

## Where the core is trained

| Option | Cost on 500 workers | Result |
|---|---|---|
| Rotating passes with a second set of routes | Nine rotations, each with the messages of a whole epoch | Not built |
| The leader gathers the core in a pass, and trains it | No rotation, but a pass moves ratings, against P7 | Not built |
| **Ingest puts the core on one stripe** | Two passes without a rotation; about 3 MB to each worker | Built |

The last needs a core of bounded size, which the next table shows to be enough. The stripe's three replicas each train it, so
digests, promotion and snapshots apply unchanged. It is a dataset like any other, and runs the ordinary schedule and kernels.

Figures without another label are NDCG relative to a random start: eight epochs on generated data (seed 7, 50,000 users, standard
error 0.3 to 0.4%), and twelve on real data. The next two tables come from a float32 model of the solver.

| Head items, sampled users; 1B plays | `clusters` | `spectrum` |
|---|---|---|
| 65% of the plays (62,000 and 89,000 items), 320,000 | -1.1% | +0.7% |
| 8,000, 250,000: about the share of the plays that 32,768 have at 25B | -1.4% | +0.1% |
| **32,000, 250,000** | -1.1% | +1.1% |
| 64,000, 250,000 | -1.3% | +0.4% |
| 32,000, 100,000 | -1.1% | +0.5% |
| 32,000, 500,000 | -1.4% | +0.4% |

## Its schedule

| Core's schedule; the real sets have a head of 95% of the plays | `clusters` 1B | 30Music | Yelp |
|---|---|---|---|
| Random items with norms that follow sqrt(n), 8 epochs at 1.5 lambda | -1.1% | -3.6% | +1.1% |
| The ordinary schedule, 7 epochs | -2.6% | -2.0% | +0.6% |
| The same, 11 epochs | -2.6% | | |
| **7 epochs at 1.5 lambda** | -1.0% | -2.2% | +0.4% |
| 7 epochs at 2 lambda | | -2.5% | +0.2% |

In dsgd itself, factors of 1, 1.5 and 2 gave MovieLens 20M 1.024, 1.002 and 0.961 times tuned ALS. Fitting all users at lambda
instead of 1.5 lambda gained 2% in the tail of generated plays, and 2% on 30Music with a small head. On 400M `clusters`, none of these
gained more than 0.25%: another lambda in either epoch, another weight of n in an item's penalty, or full item precision. Averaging the
last user epoch with the fit to the head gained up to 0.8% there, but lost up to 1.2% on Yelp.

## Where it loses

**Flat popularity.** The real sets are about as small as the core, so with `--initialization core --item-precision compact` their
head is nearly everything. Lowering `kHeadItemCount` shows the effect of a tail. Cells have NDCG@20 over tuned ALS after 2 and 4 epochs,
and the tail's share of the sum of n^2. The last three rows fitted the users at 1.5 lambda. Only goodbooks and 30Music by time had no
part in the choice of the schedule.

| Head's share of the plays | MovieLens 20M | goodbooks | Yelp | 30Music | 30Music by time |
|---|---|---|---|---|---|
| 32,768 items | 1.015 | 1.042 | 1.042 | 0.987 | 1.003 |
| 85% | 1.00, 1.02 (1%) | 1.04, 1.05 (1%) | 1.04, 1.04 (2%) | 0.97, 0.97 (5%) | 0.98, 0.99 (5%) |
| 70% | 1.00, 1.02 (4%) | 1.03, 1.05 (3%) | 1.02, 1.04 (5%) | 0.95, 0.96 (11%) | 0.96, 0.98 (11%) |
| 55% | 0.98, 1.02 (10%) | 0.99, 1.03 (7%) | 0.99, 1.03 (10%) | 0.90, 0.95 (19%) | 0.95, 0.97 (19%) |

The share of n^2 predicts the loss better than the share of the plays, so the default allows the tail 3% of it. No real set
here is large enough to test that limit with a head of 32,768 items.

**Sparse users.** On 200M `clusters` plays, against six epochs from random rows, the core start loses 1.4% with 48 plays per user,
3.0% with 28 and 4.2% with 14, although it ranks the tail 11 to 27% better. `spectrum` lost 0.5% with 16, and gained 2.3% with 200.
The first guess, that 1.5 lambda removes true dimensions, was wrong: with 28 plays, factors from 1 to 1.8 are within 0.3%. One epoch is
0.9% better than two, and four are 0.8% worse, so the random start probably gains from stopping before its weak dimensions have grown.
The default requires 48 ratings per user.

## Ratings

The same two passes work for gradient steps, if the head's rows are kept. [A later schedule](epochs-after-core.md) needs only two epochs. Test RMSE, with a smaller head where stated:

| Data | 5 epochs from random rows | Core and 3 epochs, from 20%, 40% or **50%** of the schedule |
|---|---|---|
| `clusters` 100M, head of 6,000 | .5591 | .5609, -, **.5592** |
| `spectrum` 100M, head of 6,000 | .7401 | .7330, -, **.7372** |
| `clusters` 400M, head of 12,000 | .5590 | -, .5597, **.5593** |
| `spectrum` 400M, head of 12,000 | .7384 | -, .7324, **.7343** |
| MovieLens 10M; with a head of 800 | .7708 | **.7670; .7747** |
| goodbooks; with a head of 800 | .7885 | **.7861; .7951** |

## Result

docs/model.md has the quality at 3B, with a seed that was not used for tuning: 0.994 and 1.012 times that of release 0.3.0's eight epochs,
with standard errors of about 0.003 and 0.005. The first version had 0.987 and 0.992. Since then, users have got
[their prior](sparse-users.md), and are fitted to the head at lambda.

One run each, alternating with release 0.3.0 on the same machines. The builds also differ in other changes to the ring.

| Job | Training: 0.3.0, core start | Bytes |
|---|---|---|
| 2B `clusters` ratings, 8 virtual machines of 8 cores | 50.6 s, 37.1 s | 24.8 GB, 13.9 GB |
| 2B `spectrum` ratings, the same | 54.2 s, 35.7 s | 24.8 GB, 13.6 GB |
| 400M plays, 16 local workers on 6 cores of a busy machine | 86 s, 44 s | 7.07 GB, 2.27 GB |
