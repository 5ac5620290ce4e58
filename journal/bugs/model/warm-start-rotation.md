# The warm start's rotation was not the closest

**Found by** an independent tester (a language model). Items were 1.15 times as far from the previous version as necessary at rank 128, and 1.41 times at rank 512.

**Cause.** The product of the two item tables was estimated from a count sketch of 512 rows.

**Fix.** Each stripe keeps the initial items of its home column, and multiplies exactly. A sketch with an error of 3% would need 16 times the rank squared in every report.

**Cost.** A replica holds its home items twice. A job that resumes a checkpoint without stored segments fetches the warm start's shards again.

**Test.** `tests/cluster/test_warm_start_rotation.py`.
