# Rounding the random items made nights less alike

**Found** while checking the [sketches](../../design/user-epoch-bytes.md), before any release had it. On an event log of 400,000 users, the median cosine of an item between two nights was .67, against .91 in release 0.6.0.

**Cause.** The [fix for markets without hits](rounded-random-items.md) took the signs of the random items after their change of basis. The Gramian of random rows has no preferred basis, so each night got other signs, and so another start.

**Fix.** A sketch is a hash of the row before any change of basis. The cosine is .96, and .99 for the 10,000 longest items (0.6.0: .96).

**Test.** `test_five_epochs_keep_the_directions_of_the_previous_night` in `tests/cluster/test_warm_start_rotation.py`.
