# Ratings with little noise trained to a useless model

**Found by** a developer (a language model). 6,019 ratings of 0 or 100 that depend only on the item gave an RMSE of 41, without a warning, also in 0.4.0.
The training loss rose more than a hundredfold after the first epochs. Of 80 generated jobs with a noise of up to 0.1 deviations, 21 lost 0.05 to 0.54 deviations.

**Cause.** The learning rate rises up to sixfold as the error falls, on the assumption that the first epoch's errors have filled the AdaGrad accumulators.
If the biases remove the error, the factors have had almost no gradient, so their steps overshoot. Noise-free factors at a low rank did the same.

**Fix.** The rate has an upper bound, about that of a second epoch with an error of 0.33. The RMSE is now 0.1, and none of the 80 jobs loses 0.01.

**Wrong guesses.** A lower bound on the error in the rate's formula was stable too, but slowed the late epochs: `low-noise-decaying` of `bench/default_quality.py` lost 21 to 33%.
Scaling that bound by the biases' deviation left the noise-free factors unstable. Measuring the error relative to the factors' scores left user biases unstable.

**Cost.** Of the benchmark's 32 sets of ratings that were run, `noise-free` loses 4% and `low-noise-decaying` 3%; the others keep their RMSE. Models of Last.fm 2k and ml-latest-small keep their bits.

**Test.** `tests/cluster/test_dominant_biases.py`.

An independent tester (a language model) measured a cost of 3.9 to 5.5% on other generated ratings with a noise of 0.1, and 6.3% with 0.02.
