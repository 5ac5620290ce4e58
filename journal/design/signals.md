# Dislikes, a second signal, and the half-life of ratings

**Problem.** A job took one signal. Negative plays were malformed rows, ratings could not join a model of plays, and ratings did not age.

The figures are from `bench/signal_quality.py` at rank 64 with one seed. Options were compared with `--tuning`, on a part of the training rows.

## Ratings beside plays

NDCG@20 on a held-out fifth of goodbooks-10k, which was not tuned on: 0.9M marks "to read" and 6.0M ratings, with `--neutral-rating 3`.
Lower is better for disliked books.

| Plays | `--with-ratings` | Marked books | Liked books | Disliked books |
|---|---|---|---|---|
| Every marked or rated pair | None | .0458 | .2755 | .0776 |
| | Likes | .0431 | .2834 | .0692 |
| | Likes and dislikes | .0446 | .2879 | .0467 |
| Only the marks | None | .0961 | .0667 | .0214 |
| | Likes | .0503 | .2853 | .0371 |
| | Likes and dislikes | .0505 | .2846 | .0339 |

Where users rate what they have played, ratings gain 4.5% on liked books and lower disliked ones by 40%. Where the two inputs hold
different pairs, the model follows the larger one: it finds liked books four times as well, and marks half as well.

| Decision | Alternative | Result |
|---|---|---|
| A dislike has the target 0, as in Spark ALS | -0.3 | On the tuning rows with only the marks as plays, disliked books fall from .0258 to .0227, and liked ones from .2093 to .2077 |
| A dislike replaces the pair's plays | A sum | Not built: three plays would outweigh one star |
| Neutral ratings are dropped | Pairs with 0 plays | Not built: they would raise their rows' penalties and add no signal |

Dislikes count in a row's n. The `popularity` baseline of a job therefore includes them, while that of `dsgd evaluate` does not.

## The half-life of ratings

RMSE on the last tenth, by time, of the training rows of MovieLens 10M. It is .7579 without a half-life. d is 2^(-age / half-life).

| Age counts from | Weight | Scaled to a mean square of 1 | 1460d | 730d | 365d | 180d | 90d | 30d |
|---|---|---|---|---|---|---|---|---|
| The end of the log | 1/32 + 31/32 d | Over all ratings | .7591 | | .7700 | | .7774 | .7752 |
| | 1/8 + 7/8 d | | .7582 | | .7642 | | .7645 | .7625 |
| | 1/2 + 1/2 d | | .7577 | | .7579 | | .7572 | .7574 |
| The user's newest rating | 1/4 + 3/4 d | No | | .7584 | | .7611 | | .7662 |
| | 1/4 + 3/4 d | For each user | .7572 | .7575 | .7569 | .7571 | .7573 | .7578 |
| | The same, and inactive users weigh half | For each user, then over all | .7575 | | .7594 | | .7600 | .7604 |
| | max(d, 1/32) | For each user | | .7571 | | .7612 | | .7704 |
| | max(d, 1/16) (kept) | For each user | .7573 | .7572 | .7583 | | .7625 | .7652 |

The first guess, one weight for all users, loses at almost every setting: the penalties assume that each row's weights are about 1.
1/4 + 3/4 d is best here, but it does not halve anything. On generated ratings whose older 61% are reversed, it lowers the RMSE by only 10%.

On the test rows, which were not tuned on, the kept rule gains 0.1% at best. Tastes for films hardly change, so a short half-life only discards data.

| None | 1460d | 730d | 365d | 90d | 30d |
|---|---|---|---|---|---|
| .7631 | .7622 | .7624 | .7642 | .7712 | .7753 |

An item's bias steps by its summed weights instead of its count. With counts, as in the comparison of the rules, a new item whose ratings
all have large weights diverged. The change moved the test figures by at most .0003.

The weight is stored in the six low bits of the value, so jobs without a half-life keep their formats and their bits. A reader sends
a value sum and a weight sum for each row, which makes the ingest of these 9M ratings take 1.2 to 1.6 s instead of 0.5 s on 3 threads.

## Minimum counts

Dropping items in the existing round that counts them would have come after the users were weighed and the values summarized.
`--min-item-pairs` instead adds three rounds before those, and other jobs run none of them.
