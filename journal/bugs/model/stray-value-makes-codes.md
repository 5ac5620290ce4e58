# One stray value turned a level of the scale into a code

**Found by** an independent tester (a language model), before the release. Values of 0 and 100 with one row of 1 failed the job. With -100, 61% of the values were clipped.
The scale 0, 0.02, 1 failed too.

**Cause.** The search for [frequent codes](frequent-codes.md) measured gaps in the range of the smaller values, which one row could set.

**Fix.** Values of which at most 0.5% differ from one constant give no range. A code must also be more than 1 away from the other values.

**Cost.** A frequent code beside such nearly constant values is trained as a value. A scale such as 0, 1, 50 is still ambiguous, and needs `--outliers keep`.

**Test.** `tests/cluster/test_discrete_scales.py`.
