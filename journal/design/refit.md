# Refit

## Problem

A gated model does not train on the newest plays. Holding out one day cost 5 to 8% of the next day's NDCG@10 on generated
daily plays, and holding out a week cost 15 to 20% on 30Music. The goal was to come within 1% of a job without validation, in at
most two more epochs and without reading the input again.

## Data layout

Two designs were rejected without a measurement. Training on the validation table is not enough, since it lacks new users, new
items, dislikes and the pairs that are in both parts. A second complete dataset doubles the memory and the copies of the ratings.

So ingest gives a row to every user and item of either part, and builds one more block table: the pairs whose values the held-out
rows change, with their merged values. A refit merges the two blocks as it decodes them. Its epochs are ordinary ones, so replicas,
checkpoints and the ledger need nothing new. Ratings with a half-life have weights relative to each other, so the table then has
all pairs of each user with a held-out row.

## Solving plays

These two epochs were later [replaced by a second training](../bugs/model/refit-quality.md).

The first guess, a full solution of each side, missed the goal, and once gained nothing. A lower learning rate keeps the validated
rows, but also takes only that share of the new plays. Dividing the held-out part of each weight by the rate removes that loss.
Shrinking a user by the square root of its old over its new count, and an item by the fourth root, allows for their larger penalties.

NDCG@10 against a job without validation, at rank 64 with one seed. The generated log has 50,000 users, 30,000 tracks and eight days,
with drifting tastes and new releases. 30Music holds out 2015-01-01 to 01-07 and is tested on the next six days.

| Item rate, user rate | Full new weights | Shrinking | Generated | Half-life 2d | Core start | 30Music | Half-life 60d |
|---|---|---|---|---|---|---|---|
| 1, 1 | Yes | No | -5.3% | -4.2% | -3.2% | -3.5% | -2.2% |
| 0.3, 0.3 | No | No | -6.1% | -6.1% | -4.8% | -8.2% | -6.3% |
| 0.3, 1 | Yes | No | -1.9% | +0.5% | +0.4% | -2.9% | -1.0% |
| 0.5, 0.5 | Yes | No | -1.3% | +0.5% | +0.7% | -1.5% | -0.4% |
| 0.3, 0.3 | Yes | No | +0.9% | +2.7% | +1.8% | -1.6% | -0.3% |
| **0.3, 0.3** | **Yes** | **Yes** | +0.3% | +2.4% | +1.3% | -0.4% | +0.5% |
| 0.1, 0.1 | Yes | Fourth roots | +2.8% | +4.6% | 0.0% | -1.4% | -0.2% |

## Result

From `bench/refit_quality.py` at rank 64, as the mean of two seeds, on test rows that were not used above. The generated log has
another seed, 150,000 users and 90,000 tracks. 30Music is tested from 2015-01-14 17:00 on.

| Data and held-out period | No validation | Validated | Refit |
|---|---|---|---|
| Generated, 1 of 8 days | .0548 | -5.1% | -1.0% |
| With a half-life of 2d | .0591 | -7.4% | +2.1% |
| With a core start | .0519 | -4.9% | +1.8% |
| Generated, 1 of 3 days | .0643 | -7.6% | 0.0% |
| 30Music, a day | .0427 | -5.2% | 0.0% |
| 30Music, a week | .0427 | -16.1% | -0.6% |
| With a half-life of 60d | .0473 | -20.3% | +0.8% |
| With a core start | .0423 | -15.1% | -0.7% |
| MovieLens 10M, three months (RMSE, one seed) | .7517 | +0.75% | +0.15% |
| With a half-life of 365d | .7527 | +0.70% | +0.02% |

Large jobs of plays now [train once](single-training.md), and this entry applies to the others.

## The next gate

A refitted version has trained on its held-out pairs, so the next job compares only pairs that are new to it ([the gate](quality-gate.md)).
