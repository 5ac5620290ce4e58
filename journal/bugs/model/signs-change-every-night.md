# Rounding the random items made nights less alike

**Found** while checking the [sketches](../../design/user-epoch-bytes.md), before any release had it. On an event log of 400,000 users, the median cosine of an item between two nights was .67, against .91 in release 0.6.0.

**Cause.** The [fix for markets without hits](rounded-random-items.md) took the signs of the random items after their change of basis. The Gramian of random rows has no preferred basis, so each night got other signs, and so another start.

**Fix.** A sketch is a hash of the row before any change of basis. The cosine is .96, and .99 for the 10,000 longest items (0.6.0: .96).

**Test.** `test_five_epochs_keep_the_directions_of_the_previous_night` in `tests/cluster/test_warm_start_rotation.py`.

## A change of precision or release

**Found by** an independent tester (a language model). Only compact items were sketched, and a sketch is uncorrelated with the row that it replaces.

| Two nights with `--warm-start` | Median item cosine | 0.6.0 on both | Now |
|---|---|---|---|
| The catalog grows from 292,000 to 302,000 items | .56 | .95 | .97 |
| The first is trained by 0.6.0 | .54 | .91 | Not fixed |

**Fix.** Both precisions start from sketches. The test above has both changes of precision, which had .55.
At full precision, three logs with four markets kept 0.98 to 1.00 of 0.6.0's NDCG@10 in each market (three seeds, before the [limit on weights](../../design/user-epoch-bytes.md#large-weights)), and three markets beside 30M plays kept 100% own tracks.

**Not fixed.** The first night after the upgrade has other vectors, now also at full precision, so the changelog's upgrade table says to rebuild indices and stored vectors. Eight factors of 128 cannot be close to 0.6.0's row, and starting from that row would give up the sketches.
