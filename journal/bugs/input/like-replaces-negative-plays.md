# A like replaced negative plays

**Found by** an independent tester (a language model). -5 plays and a like of +1 trained as +1, although the manual says that a like adds. Likewise a dislike was added to negative plays instead of replacing them.

**Cause.** `CombinePlaysAndRatings` let the ratings decide whenever the signs differed.

**Fix.** It follows the manual: a negative sum of ratings replaces the plays, and any other adds. Changing the manual instead would let one like cancel any number of skips.

**Test.** `test_likes_add_to_plays_and_dislikes_replace_them`, which now has negative plays.
