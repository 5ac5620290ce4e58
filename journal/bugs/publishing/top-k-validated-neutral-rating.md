# A neutrally rated item was recommended if its pair was validated

**Found by** an independent tester (a language model). 507 of 1,903 neutrally rated pairs that were also in `--validation` appeared in the published lists.

**Cause.** Ingest keeps a neutral rating as a held-out entry with the value 0, but did so only for a pair without a validation row.

**Fix.** Such a pair has both entries. They travel as separate series when their user moves to another worker, so that they are not summed.

**Cost.** One more entry per such pair during ingest. The model and its metric do not change.

**Test.** `test_a_neutral_rating_of_a_validation_pair_is_not_recommended` in `tests/cluster/test_top_k_untrained_pairs.py`.
