# A refit was worse than a job without validation

**Found by** an independent tester (a language model). Items whose listeners were all new on the held-out day got zero vectors, other new items
scored 20 to 50% too high, and 28 of 291 random jobs lost over 15% of NDCG or 5% of RMSE.

**Cause.** The refit continued the validated rows for two damped epochs, tuned on logs in which the held-out rows were a small, ordinary part.

**Fix.** It trains again from random rows, with the schedule of a job without validation. Its own rates, weights and shrinking are gone.
A third epoch was rejected by reasoning: a new market needs new dimensions, and those take a cold start's epochs.

**Cost.** A job with `--refit` trains twice as long as one without, instead of two epochs longer.

**Test.** `test_a_market_that_opens_on_the_held_out_day_is_trained` in `tests/cluster/test_refit_quality.py`.
