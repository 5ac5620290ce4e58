# The core start did not train regional markets

**Found by** an independent tester (a language model). Beside 205M generated plays, a market of 40,000 users with its own tracks got 0% of those
tracks in its top 10 at the default options, and 92.5% with `--initialization random`.

**Cause.** From 200M pairs on, the default was the core start. The core holds only the 32,768 most played items, so no dimension describes a market
outside them, and two epochs grow none.

**Fix.** The random start is the default for both objectives. No repair of the core start worked (below). A job of an earlier release starts
again from its input, so it does not continue a core start. Default jobs of 205M plays and ratings that 0.4.0 had begun, stopped during the
initialization and after the first epoch, committed the digests of clean runs after the upgrade.

**Cost.** Training on one machine takes 1.9 times as long for 205M plays, 1.6 times for ratings (medians of 3), and 2.5 times for 820M plays (one run).

**Test.** `tests/cluster/test_regional_market.py`; for the upgrade, the archive `format-4-core-start` in `tests/cluster/test_stored_formats.py`.

## Experiments

205M generated pairs, plus markets with 50 plays per user, 4 genres, 250 listeners per track and nearly flat popularity. Columns name a market's share of
the users / share of its plays on global hits. Cells have the held-out NDCG@10 of 4,000 market users (and the share of own tracks in their top 10).
"Overall" is that of the other users. One run per cell; another seed moved the random start's row by up to 5% in a market and 0.4% overall.

| Option; all six markets at once unless stated | 0.2% / 2% | 1% / 2% | 5% / 2% | 0.2% / 30% | 1% / 30% | 5% / 30% | Overall |
|---|---|---|---|---|---|---|---|
| True probabilities (upper bound) | .389 (100%) | .135 (100%) | .041 (100%) | .376 (100%) | .222 (1%) | .225 (0%) | |
| **Core start, 2 epochs** | .009 (0%) | .009 (0%) | .009 (0%) | .144 (0%) | .148 (0%) | .146 (0%) | .0836 |
| **Random start, 6 epochs** | .387 (100%) | .124 (91%) | .019 (39%) | .182 (10%) | .169 (0%) | .166 (0%) | .0848 |
| Core, each market alone | .009 (0%) | .010 (0%) | .009 (0%) | | .145 (0%) | | .0841-.0846 |
| Random, each market alone | .387 (100%) | .126 (93%) | .020 (43%) | | .163 (0%) | | .0845-.0847 |
| Random, 4 epochs | .289 (75%) | .024 (16%) | .008 (3%) | .207 (0%) | .216 (0%) | .217 (0%) | .0680 |
| Core, 6 epochs | .006 (0%) | .005 (0%) | .007 (0%) | .128 (0%) | .133 (0%) | .131 (0%) | .0828 |
| No `ShrinkRows` | .009 (0%) | .009 (0%) | .009 (0%) | .143 (0%) | .148 (0%) | .145 (0%) | .0836 |
| Random vector added to users with under 40% head plays | .007 (0%) | .008 (0%) | .008 (0%) | .147 (0%) | .152 (0%) | .150 (0%) | .0838 |
| The same, 8 times the norm, 4 epochs | .005 (0%) | .005 (0%) | .007 (0%) | .147 (0%) | .153 (0%) | .151 (0%) | .0853 |
| 32 weakest user dimensions random | .009 (0%) | .009 (0%) | .008 (0%) | .144 (0%) | .148 (0%) | .147 (0%) | .0838 |
| The same, 4 epochs | .147 (39%) | .050 (37%) | .009 (5%) | .131 (0%) | .137 (0%) | .133 (0%) | .0841 |
| The same, 4 epochs, with the regularization ramp | .191 (52%) | .052 (38%) | .011 (21%) | .111 (0%) | .113 (0%) | .114 (0%) | .0795 |
| The same, 6 epochs, no ramp (saves no epoch) | .386 (100%) | .123 (91%) | .022 (47%) | .340 (86%) | .141 (2%) | .136 (0%) | .0834 |
| 10% of the tail items in the core | .008 (0%) | .008 (0%) | .008 (0%) | .144 (0%) | .148 (0%) | .147 (0%) | .0835 |
| Head of 131,072 items | .293 (97%) | .103 (75%) | .020 (42%) | .142 (0%) | .151 (0%) | .148 (0%) | .0838 |
| All items in the core | .387 (100%) | .129 (95%) | .022 (45%) | .238 (34%) | .154 (0%) | .152 (0%) | .0842 |
| Fallback to random if 0.1% of users have 20+ plays, under 35% on the head | .387 (100%) | .124 (91%) | .019 (39%) | .182 (10%) | .169 (0%) | .166 (0%) | .0848 |
| 820M other plays, the same markets: core | .009 (0%) | .009 (0%) | .009 (0%) | .156 (0%) | .156 (0%) | .160 (0%) | .0771 |
| 820M: all items in the core | .063 (29%) | .007 (0%) | .007 (0%) | .165 (0%) | .165 (0%) | .168 (0%) | .0776 |
| 820M: random | .341 (90%) | .059 (42%) | .015 (32%) | .177 (0%) | .180 (0%) | .184 (0%) | .0784 |
| **Ratings**, RMSE on own tracks: core, 2 epochs | .610 | .589 | .611 | .671 | .711 | .776 | .5608 |
| Ratings: random, 5 epochs | .575 | .577 | .581 | .609 | .610 | .615 | .5599 |

**What failed**
- `ShrinkRows` is not the cause: removing it changes nothing. Random dimensions need as many epochs as the random start. All items in the core miss two markets (91-92%), and fail at 820M, where the core samples a smaller share of the users.
- The fallback passes the table, but only by choosing the random start; without a market it keeps the core start. It misses a market below its threshold: with 0.05% of the users, .010 (0%) against random's .746 (100%). It would probably always trigger on real data: with a head of 72% of the rows, 7.1% of the users of Last.fm 2k and 0.8% of ml-latest-small have under half that share.
- Markets with Zipf exponent 0.8 mostly work with the core start: at 1% they equal random, and at 0.2% they reach 91% and 76% of it (two seeds).

**Untuned shape** (`spectrum` base; markets of 0.5%, 2% and 0.3% with other play counts, genres and skew). Core: .011 (0%), .006 (0%), .033 (0%), overall .0530. Random: .013 (2%), .048 (76%), .252 (83%), overall .0527, which is **0.6% lower** (0.8% with another seed). Upper bounds: .430, .062, .477.

**The random start is not always right.** It reaches 99%, 92% and 48% of the upper bound in the 2% columns, and ranks the 30% columns below the market's own popularity (.21-.22). It misses the untuned 0.5% market also with 20 epochs (.016, 4%). `--rank 256` gives that market .289 (89%) from the random start, but .011 (0%) from the core start.

Beside 40M other plays, rank 128 finds the same market (.407, 94%). In the model of rank 256, its
strongest direction is the 139th of the score matrix; so is that of the 0.3% market, which rank 128 does find.

**That miss is the limit of the rank: ALS needs a higher one still.** With a tenth of the pairs and of each market, it occurs at rank 64. `implicit` was not available, so the reference is its
algorithm in NumPy: the confidence 1 + a log2(1 + plays), and 3 conjugate gradient steps per solution. Each row of ALS has the best of 3, 8 and 15 iterations for the 0.5% market; rank 256 has 3. One run each.

| Rank | Model | Market of 0.5% | Of 2% | Of 0.3% | Overall |
|---|---|---|---|---|---|
| 64 | **dsgd** | .055 (12%) | .384 (100%) | .213 (50%) | .0594 |
| 64 | dsgd, 30 epochs | .127 (47%) | .384 (100%) | .285 (78%) | .0598 |
| 64 | ALS, a = 1, regularization 12 | .014 (0%) | .065 (33%) | .032 (0%) | .0541 |
| 64 | ALS, 2 and 50 | .015 (0%) | .073 (22%) | .033 (0%) | .0534 |
| 64 | ALS, 10 and 50 | .018 (0%) | .108 (34%) | .037 (2%) | .0533 |
| 64 | ALS, 10 and 400 | .016 (0%) | .133 (40%) | .031 (0%) | .0511 |
| 64 | ALS, 40 and 400 | .067 (9%) | .138 (45%) | .056 (4%) | .0427 |
| 64 | ALS, 160 and 400 | .132 (22%) | .188 (58%) | .054 (6%) | .0327 |
| 128 | **dsgd** | .661 (99%) | .383 (100%) | .567 (100%) | .0677 |
| 128 | ALS, 10 and 50 | .080 (41%) | .269 (79%) | .122 (38%) | .0616 |
| 256 | **dsgd** | .833 (100%) | .384 (100%) | .784 (100%) | .0682 |
| 256 | ALS, 10 and 50 | .615 (75%) | .378 (99%) | .546 (80%) | .0591 |
| | True probabilities | .837 (100%) | .390 (100%) | .794 (100%) | |

At rank 64, ALS exceeds dsgd's default in that market only before it converges, and with weights that cost the other users 28 to 45%. ALS was not run at the full size.

**A warm start from a core start.** Plays train as a cold start does, so they recover at once. Ratings recover gradually: the worst market's RMSE of .776 became .682
and .639 in two nights, against .615 from random rows.
