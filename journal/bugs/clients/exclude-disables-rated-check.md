# `--exclude` disabled the check of `--exclude-rated`

**Found by** an independent tester (a language model).

**Symptom.** With both options, an input that matched nothing gave a warning instead of an error.

**Cause.** Any excluded id might have explained the lack of matches.

**Fix.** The rows with an excluded item are counted.

**Cost.** None.

**Test.** `tests/cluster/test_query_inputs.py`.
