# A play and a dislike on one day amplified the dislike

**Found by** an independent tester (a language model). With `--half-life`, a user who played a track once and disliked it on the same day, and whose other plays were k > 5 half-lives old,
trained that dislike as -2^(k-5). From k = 133 the value overflowed, and this one user failed the job.

**Cause.** The floor of the decay scales a user's largest pair up to 1/32. It measured a pair as plays plus ratings, here 0, while training lets the dislike replace the plays.

**Fix.** The floor uses `CombinePlaysAndRatings` too, also where the dislike has no time. The same mistake had a second form: the validation rows of a pair are a part of it,
which the user's scale does not bound if the training rows cancel or replace them. They now have the pair's own scale. A largest pair below 2^-800 is not scaled, since the replaced plays would overflow.

**Cost.** None measured. Models with both signals on a pair and a half-life change.

**Test.** `test_a_half_life_ignores_the_plays_that_a_dislike_replaces`.
