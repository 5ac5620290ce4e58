# A refit committed a worse model than the gate had passed

**Found by** an independent tester (a language model), before the release. With a warm start and `--learning-rate 0.1`, the gate passed an RMSE of 0.714 and
the job published 0.885. With `--regularization 0.1 --early-stopping 2`, it passed 0.821 and published 0.919.

**Cause.** Since [the refit starts from random rows](refit-quality.md), it used options that had been validated for another start or another number of epochs.

**Fix.** The refit repeats the validated schedule and stops at its best epoch. For ratings after a warm or core start, it starts from the validated rows, since
a resumed job no longer has the initial ones. The two jobs now publish 0.711 and 0.806. Plays still start from random rows, because solving shrinks
the rows without pairs; they get at least the default epochs and learning rate. So do ratings with default options and many new ids.

**A wrong guess** was that the defaults of a cold start suffice after a core start. With a low regularization they gave 0.951 instead of 0.806.

**Cost.** A refit that continues trains new users and items only as far as a warm or core start does. No held-out rows remain to measure the refitted model.

**Test.** `test_a_refit_is_as_good_as_the_validated_model` in `tests/cluster/test_refit_quality.py`.
