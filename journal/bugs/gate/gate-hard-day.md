# An unusual day failed an equally good model

**Found by** an independent tester (a language model), before the release. With 70% of a day's plays on seasonal tracks, a model over 10 times as good as popularity failed as "hardly better".

**Cause.** The [fix for a collapsed baseline](gate-collapsed-baseline.md) failed every day below about a quarter of the recorded NDCG.

**Fix.** A model has lost its structure only if its multiple of popularity's NDCG has fallen too. A standard error is added to popularity's, so that a baseline near 0 excuses nothing.
The three seasonal jobs commit, and the four with wrong ids still fail.

**Test.** `QualityGateTest.AHardDayThatKeepsTheMultipleOfPopularityPasses`.
