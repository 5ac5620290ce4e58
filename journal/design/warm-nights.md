# A night of plays in three epochs

**Problem.** 97% of a night's pairs are yesterday's, but a warm start of plays trained 6 to 20 epochs from random rows. Continuing instead makes the nights
one long run, which [ranks worse](warm-start.md#sliding-windows-of-plays). Solving epochs are a subspace iteration. With more tastes than dimensions, an early iterate
is a random projection of all of them, and the limit keeps only the strongest.

**The bar.** Over 14 nights on logs that were not used for tuning: a mean next-day NDCG@10 of 0.99 of a cold start's, 0.95 for each market, for light users and for new items,
a new market learned in three nights, and comparable embeddings. All figures below are ratios to cold starts on the same windows.

**Decision.** No schedule of three epochs meets that bar, so the default is [a cold start of five](short-schedule.md). The best is `--initialization previous`, which [keeps the items' directions](#keeping-the-directions).
It replaced `perturbed`, whose random features the sections before it describe. That one missed the bar for new items on two logs (.93, .83), for a market at 487M pairs (.92), and for the cosine: .69 there, where a rotated cold start has .98.

**Logs.** Tuning: 30Music, Yelp, the first half of MovieLens 10M, `spectrum` and `clusters` pairs, event logs of seed 1, and "drift", a generated log of 50,000 users with 800 changing styles.
Drift and `spectrum` got four small markets, two of which open on night 5. Real logs are cut into 40 equal days, by time if they have one; a day of MovieLens is then several weeks.

## Options

From a float32 copy of the optimizer: three epochs (users, items, users), ten nights, rank 32 to 128. A cold start with another seed differs by up to 0.8%, and by 12% or more in a small market.

| Start of the night | Drift | Its smallest market | 30Music | Event log | Yelp | Item cosine on drift |
|---|---|---|---|---|---|---|
| Yesterday's items | .936 | .42 | .964 | .936 | 1.064 | .99 |
| Whitened, with norms reset by count | .943 | .39 | .961 | .967 | 1.063 | .99 |
| That, and white noise of twice the norm | .944 | .48 | .949 | .921 | 1.009 | .91 |
| The cold start's early items, stored and reused every night | 1.005 | 1.00 | .967 | 1.006 | 1.001 | .99 |
| **Whitened, with random features of each direction** | 1.012 | .92 | .972 | 1.009 | 1.049 | .84 |

An earlier prototype overwrote the oldest eighth of the dimensions with noise. It had .957 on MovieLens and a cosine of .70, and needed eight runs to start a chain.
White noise has almost no component along a taste, so an epoch filters it out. Stored early items need a second item table in shards and exports, and missed a market that opens later (.42).

Random features are noise that a taste's items share. With z an item's whitened direction, the start is z + a wave(z P + phase), for a random matrix P. They are a function of yesterday's
item rows, so a chain has no state. P is seeded by the items' largest eigenvalue, and so changes nightly under one `--seed`.

## What each part gains

| Change | Effect |
|---|---|
| a = 0.6, 1.0, 1.5 | Drift .971, 1.009, 1.034; cosine .93, .83, .74 |
| Half the frequency | Drift .964; twice gives `spectrum` .970 against 1.014 |
| a = 2 x the ratio of the spectrum's quartiles, at most 1.2 | MovieLens's new items .92 to 1.04, and its cosine .94 to .98. `clusters` reaches 1.056 |
| Norms: unchanged, their root, a power of the count | goodbooks 1.008, .993, .985. Unchanged norms leave a new market at .50 |
| 0.8 times the items' regularization | +0.4 to +1.1% |
| No cancelling of self terms in the first item epoch | With 6 pairs per user, .952 to 1.033 |
| Two more epochs at a rate of 0.6, below 6M pairs | MovieLens by time .983 to .993, and its new items .88 to .93. A cold start of 6 epochs also has only .99 there |

These gained nothing: a common direction for all new items (it halves a backfilled market), counts from squared weights, five epochs at the full rate (.956 on drift), and another alpha for the first users.

**Where it fails.** With 200 items at rank 128 the chain falls to .42, and with 2.5 pairs per user to .48: an item then mostly finds its own perturbed row again. Such inputs train cold.

## Held-out logs

`bench/warm_start_chain.py`, 14 nights at rank 128; docs/model.md has the table. The first constants gave .986 on the second half of MovieLens and .984 on goodbooks. The rule for a, the root of the norm and the two further epochs
came from that, so these two logs are no longer held out. **MovieLens's new items still miss the bar** (.93, of an NDCG of .006). A drift log of 150,000 users has 1.006, light users .988, new items .991 and a cosine of .78.
On the event log of 14M pairs, a market that opens on night 5 has 1.06 from its third night. New items have an NDCG near 0 there, except that market's, which take those three nights (.83 in the mean).

## Large inputs

The guess was that a large job gains most, since its cold start still improves after 8 epochs. With the constants of small inputs, event logs gave 1.02 at 35M pairs, .99 at 100M, and **.955** at 487M
(nights 4 and 5, against 8 epochs; cosine .80). These rows repeat the night on one window of 487M pairs, with seed 12:

| a | Alpha of the item epoch | NDCG | Light users | Worst of 16 markets (standard error about .04) |
|---|---|---|---|---|
| 0, two nights | 1 | .92 | .89 | .90 |
| 1.2 | 1 | .94 to .95 | .91 to .95 | .90 |
| 2.5 | 1 | .96 | .93 | .87 |
| 10 | 1 | .97 to .98 | .97 to 1.00 | .90 |
| 1.2 | 0.4 | 1.00 | 1.02 | .83 |
| 2.5 | 0.4 | 1.03 | 1.07 | .90 |

Frequency, norms, regularization, the scale of the start and five epochs each moved it by 2% or less. So from 80M pairs on, a rises and that alpha falls by sqrt(pairs / 80M), up to 1.8.
On a window of seed 11, the last three of six repeated nights then have 1.004 of eight cold epochs, light users 1.00 and the worst market .96. A chain on moving windows has 1.005 on its second night (worst market .92), but cosines of only .73 and .69. That log has 800,000 items, compact rows and a full holdout.
Before this change, a job of 2B events and 6M items with a sampled holdout had .0139 on its cold night and .0122 on the next, warm one.
**No real log of that size was available.** On four small ones, 0.6 times that alpha costs 1 to 2%, and 0.4 times 3 to 5%. Nothing above 487M pairs was measured.

## Detecting a bad initial model

The earlier check needs user rows. The **affinity** needs only items: the mean cosine of two items of one user, minus that of two users' items, on up to 65,536 users in the diagonal blocks. Each model stores its own,
which was 0.10 to 0.27 on these logs. The next night measured 98 to 102% of it. Below 75%, beyond three standard errors, the job starts cold. A model without the figure gets one cold night.
A job with `--epochs 3` only warns: restarting it gave three cold epochs, whose model the next night refused again.

## Keeping the directions

Random features change every night, and so do the vectors. These options are stable instead: their median cosine between nights is .99 or more. The figures are from the float32 copy, against 6 to 12 cold epochs, on the logs used for tuning.
The event logs have 25M to 31M pairs, and the short cold start has 1.09 to 1.10 there.

| Start of the night | Event log | Its worst market | Drift | 30Music | MovieLens |
|---|---|---|---|---|---|
| Yesterday's directions times 0.1, plus each item's fixed random row, cancelled in the item epoch | .99 | .82 | 1.00 | .90 | .91 |
| The same with 1.0 | .88 | .80 | .92 | 1.01 | 1.00 |
| Yesterday's items, with 0.7 times both item penalties | .99 | .84 | .95 | .97 | .97 |
| That, and an item takes only a tenth of its new direction each night | 1.06 | .83, new | .99 | .97 | .95 |
| **It takes none, unless the cosine is below .95; new items start long, and lose their random row** | 1.085 | 1.01, new | 1.03 | .96 | .94 |

The fixed random row fails because real logs need a large weight of yesterday and generated ones a small one, and the spectrum does not tell them apart (its quartile ratio is .75 on 30Music and .53 on the event log).
Removing a new item's random row raises drift's new items from .74 to .96. Keeping the norms as well lowers them to .84.

A market that opens has 1.0 of six cold epochs on its third night, but .77 of five. 30Music's new items have .72 to .90. A night of these real logs is a week or more; with a window of 200 such steps, 30Music has .98 and MovieLens .94, against .99 and .96 for five cold epochs.
Drift falls from 1.03 to 1.00 in ten nights, since new items are solved from old ones, so every fourteenth night is cold.

On held-out logs, against six cold epochs: a chain of 13 nights on a drift log of 550,000 users has 1.049 (standard error .014; lowest night 1.015), light users 1.044, new items 1.076 and a cosine of 1.00.
In the float32 copy, a night that repeats a window of 511M pairs has 1.029, and no market below 1.00. No chain of moving windows was run at that size.

A first version omitted the product for the rotation when the job had validation. No direction was then kept, and small markets lost half. Only the cosine over a whole chain showed that in the unit tests.
