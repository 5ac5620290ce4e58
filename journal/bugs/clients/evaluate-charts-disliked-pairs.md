# `evaluate` reported another chart than the job

**Found by** an independent tester (a language model).

**Cause.** It dropped the rows of dislikes, and the job drops the pairs whose combined value is negative.

**Fix.** It sums each pair's plays and ratings, and combines them with the job's function.

**Cost.** A pair of a chart's user takes 32 bytes instead of 8. A group's chart has about 32,768 users at most.

**Test.** `test_a_dislike_removes_a_played_pair_from_the_chart_of_evaluate`.
