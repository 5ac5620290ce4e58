# The optimizer for plays

**Problem.** On real plays, release 0.2.0 was up to 17% below tuned ALS in NDCG@20, and up to 30% with 6 epochs, d = 2,048 and
compact rows. Both sides took gradient steps against Gramians that were an epoch old. That limited the step, and it also forced a
low alpha. The generated data, with 32 equally strong clusters, hid it.

Figures are multiples of tuned ALS (`implicit` 0.7.3), with one seed at rank 128. "Prototype" figures come from a float32 program
with a random order of each row's plays, on up to 20,000 users. "ml-5m" is a quarter of the users of MovieLens 20M, as a multiple of
0.39. Gowalla, Amazon books and the temporal split of 30Music were not used to choose any constant.

## Options

| Design | Result | Cost on a cluster |
|---|---|---|
| Refresh both Gramians and the basis 8 times per epoch | .98, .95, .93, .94 on 30Music, MovieLens, goodbooks and Yelp, in an earlier prototype | A delayed all-reduce, and 8 changes of basis for rows that are in transit |
| Estimate the Gramians within a stripe | Not built: at d = 2,048 a stripe of these sets has 1 to 70 users | |
| Solve items against a frozen copy of the users, which accumulate their own solution | Not built. It might save a third of the epochs | Twice the user rows and the arithmetic |
| **Solve one side per epoch** | Below | One Gramian and one rotation per epoch instead of two each. No change to the engine |

`plays-objective.md` had rejected alternating epochs, but it gave them AdaGrad steps. Exact ALS shows what six half-iterations
can reach with the peer's own loss: .97 to 1.01 on 30Music, .98 on MovieLens, .96 on goodbooks and .94 on Yelp. So the question was
whether one pass can solve a row, with no more state than the row itself.

It can, because the fixed side's Gramian is exact and diagonal. Prototype, 6 epochs:

| Step | 30Music | ml-5m | goodbooks | Yelp | Last.fm |
|---|---|---|---|---|---|
| Three conjugate-gradient steps, which need four passes | 1.023 | 1.046 | 1.036 | 1.016 | .992 |
| Running mean of preconditioned steps, the old row counting as a fifth of the plays | 1.021 | 1.032 | 1.017 | 1.001 | .969 |
| The same from a row of zeros | 1.014 | 1.041 | 1.019 | 1.020 | .991 |
| *With another alpha and no ramp:* that running mean | 1.007 | 1.024 | .992 | 1.011 | .976 |
| **One dual coordinate step per play, from zeros** | 1.018 | 1.034 | 1.019 | 1.006 | .984 |

The last rule has no decay, no counter and no step size. The guess was that the old row would be needed as a starting point; it
only slows the iteration.

## What each change gains

`dsgd train --epochs 6`. Each line undoes one change. The references are from all users: .3131, .39, .3390, .0537 and .2715.

| | 30Music | ml-5m | goodbooks | Yelp | Last.fm | Cost per epoch |
|---|---|---|---|---|---|---|
| All changes | 1.019 | 1.039 | 1.034 | 1.012 | .983 | |
| Alpha 2.5 instead of 11 times the typical density (0.2.0 had 1.9 to 4.9) | .987 | 1.002 | .958 | .875 | .969 | None |
| No ramp of the regularization | 1.016 | 1.019 | 1.018 | 1.009 | .986 | None |
| The old weight 0.2 of an item's count | 1.019 | 1.037 | 1.041 | 1.010 | .977 | None; it is for small catalogs |
| Initial rows 7 times shorter | 1.019 | 1.037 | 1.023 | 1.005 | .985 | None |
| Initial rows 7 times longer | 1.011 | .999 | 1.007 | 1.006 | .984 | None |
| Learning rate 0.5 | 1.002 | .995 | .969 | .951 | .935 | A second rotation |
| 48 epochs | 1.008 | 1.061 | 1.043 | 1.032 | .998 | |
| 48 epochs at the full rate | .966 | 1.078 | 1.056 | 1.043 | 1.015 | |

The solver alone, with the loss of 0.2.0 and no ramp, gave 1.00, .91, .90, .94 and .95 in the prototype (with all of MovieLens).
0.2.0 has .82, .75, .70, .80 and .92 at d = 2,048. The grid size no longer matters: d = 2,048 is within 0.5% of the default.

**More epochs.** 30Music ranks best after four epochs, for ALS too, and loses 5% at the minimum of the loss. The decaying rate
keeps it within 1% of six epochs, and gives up 1 to 2% on the other sets in long runs.

**Time.** On one machine an epoch takes about 10% longer than in 0.2.0 (50M plays on 6 threads of a busy machine: 2.8 to 4.2 s
against 2.5 to 2.8 for six epochs). `kernel_benchmark`, best of five, in ns per play with 1, 4 and 64 plays per item and block:
37, 31 and 30 for users, and 49, 27 and 23 for items. Splitting the steps of 8 rows into phases gave 76, 25 and 21 for users and no
gain for items; it was dropped, since a fine grid has mostly single plays. `prefetchw` with twice the distance gained nothing.

## What failed

All in the prototype.

- Balancing the two Gramians before each epoch: .908 against .951 on average. Dimensions that have not found their direction are
  weak, and the regularization removes them.
- Over-relaxation by 1.25: +0.6% on average but -1.8% on 30Music, for a second rotation.
- A constant first dimension in the initial rows: -0.8%.
- The covariance of the plays in the preconditioner: +0.1%.
- Weighting unobserved pairs by the item's count^0.15: +1.5% on 30Music, -1.8% on ml-5m, and fold-in would need the counts.
- A regularization that grows with the aspect ratio, as for ratings: the model of 50 items collapsed (.54).
- No count penalty on the first dimension, or one that follows the spectrum: worse on most sets with few items.

## Small catalogs

With 2M users and 50 items of one cluster, popularity is the best possible ranking: NDCG@10 0.3085. 0.2.0 had 0.2804. With an
item's penalty proportional to its count, popularity cancels out of its factors and the mean weight of its plays decides the order.
Counting an item by its squared weights, which is the variance of its noise, gained 4.8%, and a regularization of 1.0 instead of 0.7
gained 11%. The default now gives 0.3081, and 0.3061 against 0.3049 with 200,000 users. On subsets of MovieLens with 50 and 300
items, the higher regularization costs about 1%, and they remain 2 to 6% above 0.2.0.

**Misses.** The generated sets with 100 users and with bots are 11% and 5% below their ALS, where 0.2.0 matched it. A regularization
of 2 recovers a third of the first, but costs 13% on 300 MovieLens users. On 100 and 300 of those, the default is 5% and 2% above
0.2.0.

**Large generated plays.** At 400M and rank 64, 0.2.0 has NDCG@10 .0818 (2,048 users). A ramp from 100%, 40%, 30% and 25% of the
regularization gives .0752, .0807, .0820 and .0839. The default is 30%; the tables above used 40%, which is within 0.3% on the real
sets. At rank 128, 40% gives .0848 against .0820. At 1B and d = 512 the default gives .0705 against .0659; its fifth epoch has .0733.

## Compact rows

The old spacing was absolute, so it erased the short rows of rare items. A solved row is a sum, and every rounding adds to its error,
so the spacing must be relative to one step. Bytes are per row and block, in epochs that solve and that read the items; d = 256.

| Step spacing, norm spacing, limit for rare items | 30Music | ml-5m | Yelp | Last.fm | Bytes: Yelp | Generated, 20M |
|---|---|---|---|---|---|---|
| Full precision | 1.018 | 1.037 | 1.019 | .980 | 272 | 272 |
| 0.7, 0.25, 3 | 1.016 | 1.036 | 1.012 | .982 | 103, 87 | 114, 66 |
| 1.4, 0.25, 3 | 1.012 | 1.034 | 1.006 | .967 | 89, 87 | 101, 67 |
| 0.7, 0.4, 3 | 1.015 | 1.034 | 1.011 | .980 | 103, 76 | 114, 56 |
| 1.2, 0.3, 6 | 1.014 | 1.035 | 1.010 | .976 | 93, 84 | 103, 63 |

The choice is 0.65, 0.25 and 4. With 0.85, 0.33 and 3, which round the rare items of a large job as coarsely, Yelp lost up to 1.2%
at d = 2,048, and now 0.7%. Over four seeds at d = 256, the four long-tailed sets lose 0.1 to 0.5%. In the prototype, a spacing from the row's norm needed a bit more per factor for the same loss.
With those coarser constants and 20M generated plays on 8 local workers, six epochs sent 197 MB (0.2.0: 239 MB; full precision: 634 MB). With the final ones and 1B at d = 512, a
row takes 94, 63, 112, 51, 116 and 55 bytes in the six epochs.

Recall@100 among the MovieLens items with under 200 plays is .250 at full precision, .244 with the coarser constants and a limit of 2, and .236 with 5; 0.2.0
had .207 and .201. On `shape=spectrum`, all of the ten nearest items of the rarest fifth share its leaf (0.2.0, compact: 94%).

## The harder generated shape

On `shape=spectrum`, NDCG@20:

| | 0.2.0, defaults | 0.2.0, 6 epochs | Defaults | 6 epochs | Tuned ALS |
|---|---|---|---|---|---|
| 5M plays | .0863 | .0738 | .1033 | .1016 | .1013 |
| 20M plays | .0672 | .0628 | .0823 | .0823 | |

The gap comes from weak dimensions that decide the ranking. With all depths of the tree equally likely it was 3%, and with the
steep popularity of the default shape 6%.
