# `--fold-in` divided a known id at `=`

**Found by** an independent tester (a language model).

**Symptom.** `track?id=7` was read as 7 plays of `track?id`.

**Cause.** The text was divided before it was looked up.

**Fix.** The whole text is looked up first. If the model has both readings, the command fails.

**Cost.** One more scan of the items for a plays model.

**Test.** `tests/cluster/test_query_inputs.py`.
