# The items of a group

**Problem.** Licences differ by country. With 40% of the tracks licensed, filtering a published top 100 left 91% of the users with fewer than 30.
The goal was an exact top-k in one pass, in at most 1.5 times the unrestricted time.

## Design

`EligibilityTable` holds one bit per group for each listed item, so its memory follows the items and not the rows. An excluded item has no bit set.

On a cluster, one worker reads the table and `--exclude-file` in a first task, and stores them as blobs. Their digest is part of the names of the ranking's parts and of
the claim on an S3 prefix, so no retry can mix two lists, and the same rows in other files give the same publication. The users' groups are stored with the version's known items.
Reading on every worker would have needed no new task, but multiplies the reads by the workers and cannot notice a change.

A table in which no group is one of the users' is refused, and any other unknown group gets a warning, since a misspelling lifts a restriction.
An empty ranking gets one too, which shows item ids that the model lacks. Single unknown items get none, since a licensed catalog always has some.

## The search

CPU time relative to all items, for the top 30 of 323K users and 48K items in 40 random groups (`synthetic:ratings=20000000,seed=11`), by `recommend`. The machine was heavily loaded.

| Share of the items | 40% | 20% | 10% | 1% | Memory |
|---|---|---|---|---|---|
| A mask per tile and group | 1.26 | | 2.38 | 2.30 | 1 bit per item and group |
| An index for each small group, up to 4 times the items in all | 1.64 | 2.28 | 1.94 | 1.30 | Up to 600 bytes per item |
| The same, with the users sorted by group and positions by bitmap; two profiles | 1.2-1.6 | 1.2-1.8 | 1.05-1.1 | 0.7-0.9 | The same |
| **Users sorted by group, whose items are packed into full tiles during the scan**; one profile | 1.30 | 1.35 | 0.97 | 0.80 | As the first |

With masks alone, the k-th best eligible item has a lower score, so the norms rule out fewer tiles, and most items of each are ineligible. An index per group fixes that
only for the groups that its budget holds. Packing a tile costs a calculated 20 scans of it, which a group's users share; fewer than 8 use the masks.

`bench/group_top_k.py`, medians of three alternating runs, including the reading of both tables:

| | 40% | 20% | 10% | 1% |
|---|---|---|---|---|
| Generated, `recommend` (7.4 CPU seconds for all items) | 1.48 | 1.46 | 1.60 | 1.30 |
| Generated, `model publish` (12.0) | 1.18 | 1.27 | 1.34 | 1.29 |
| Amazon books, `recommend` (5.1) | 1.02 | 0.88 | 0.74 | 0.45 |
| Amazon books, `model publish` (4.8) | 1.39 | 1.16 | 0.92 | 0.69 |

Single runs varied by up to 50%; those of the first row's 7.4 s took up to 10.9 s. One cell misses the goal.

## What remains

One worker reads the whole table, [in several passes](../bugs/memory/large-tables-exceed-limit.md) if it lacks memory. Billions of rows were not measured.
