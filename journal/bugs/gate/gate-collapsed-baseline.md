# Item ids that changed on the validation day passed the gate

Found by an independent tester (a language model).

**Symptom.** In two of four runs, a job committed an NDCG of 0.002 or less against a record of 0.11.

**Cause.** The check for rows without structure measured the gain relative to the ranking by popularity, which the wrong ids had defeated too.

**Fix.** The gain is measured as a share of the recorded NDCG. All four jobs fail.

**Test.** `QualityGateTest.AGainOverACollapsedBaselineIsNoStructure`.
