# The lowest trend exponent cost 3.5% of the recall

**Found by** [a night on one machine](../../measurements/where-the-time-goes.md#on-one-machine), whose recall@20 was 4.5% below that of release 0.6.0.

**Cause.** Wrong guess: the sampled items of early user epochs. At equal exponents the two releases have the same metrics. The job chose the new exponent .125, where 0.6.0 chose .25.
Both have the same NDCG@10, so .25 could not gain 1% and a standard error over .125.

**Fix.** .125 is tried last, so it must be the one that gains. Of the six nights below, five now choose .25, instead of one.

**Test.** `ExponentChoiceTest.TakesTheLowestPositiveExponentOnlyIfItIsBetterThanTheNext`.

## Results

The second night of `bench/nightly_job.py` on `synthetic:users=1230000,days=35`, scored on the next day for 215,000 users. Seeds 953, 954 and 955, without `--user-groups`.

| | Exponent | NDCG@10 | Recall@20 | New items' NDCG@10 |
|---|---|---|---|---|
| Release 0.6.0 | .25, .25, .25 | .0260, .0261, .0259 | .0604, .0596, .0599 | .057, .059, .056 |
| Before | .125, .125, .125 | .0260, .0260, .0257 | .0581, .0578, .0580 | .020, .021, .019 |
| After | .25, .125, .25 | .0262, .0260, .0260 | .0603, .0578, .0600 | .058, .021, .058 |

**Cost.** Against .125, one of the 16 markets loses 11 to 21% at .25, as in 0.6.0, light users lose 4%, and two other small markets gain about 10%.

Choosing by the mean of both metrics' gains was rejected by calculation: .25 gains 0.6 to 2.1% of that, which is about its standard error.

## Rank 9

A tester's smallest market had 0.61 of 0.6.0's NDCG@10 at rank 9 with `--epochs 5`. That did not repeat on six generated logs of 40,000 users in six markets: the worst of 36 ratios was 0.82, the markets' means were 0.91 to 1.01, and all users had 0.98.
With default epochs, every ratio was 0.99 to 1.02. The tester's own log was not available.
