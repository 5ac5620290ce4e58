# The published top-k held disliked and neutrally rated items

**Found by** an independent tester (a language model). Lists held items that their user had disliked on the held-out day, or rated with exactly `--neutral-rating`.

**Cause.** A version's known items were its training and validation tables, and ingest drops a pair that is neither trained nor evaluated. The same mistake
lost held-out pairs with 0 plays, and all held-out pairs of a job that also had a `--validation` input.

**Fix.** Ingest keeps such pairs until it builds the blocks, and stores every known pair that is not trained in a table of its own. Models keep their bits.

**Cost.** Neutral ratings are shuffled like other rows. A job with `--publish-top-k` holds its held-out pairs twice.

**Test.** `tests/cluster/test_top_k_untrained_pairs.py`.
