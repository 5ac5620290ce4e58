# Dislikes raised a track's trend

**Found by** an independent tester (a language model). 20 tracks got only 1-star ratings on the newest day. Other users' top 10 then held them 22,409 times instead of 3,563.

**Cause.** An item's recency and its count of held-out pairs included every pair, whatever its sign.

**Fix.** Only pairs with a positive value have a weight. An earlier dislike still counts among the item's pairs, so it lowers the trend. An item list has one more section, with the counts of held-out dislikes.
A further counter per item was rejected, since it takes 4 bytes for each item of a worker's dictionary.

**Cost.** 4 bytes per list, and a lock for each held-out dislike.

**Test.** `test_dislikes_raise_no_trend` in `tests/cluster/test_trends.py`.
