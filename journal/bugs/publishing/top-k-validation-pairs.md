# The published top-k held the pairs of `--validation` inputs

**Found by** a developer (a language model), in a review of the [fix for untrained pairs](top-k-untrained-pairs.md). Without `--refit`, a user's list could hold
an item that they had played in a `--validation` file.

**Cause.** Ingest treated such pairs as test data that a list may contain, unless the job also held out other rows.

**Fix.** The exception is gone: every pair in the job's window is known.

**Cost.** A published list cannot be scored against the job's `--validation` input. `dsgd evaluate` does that.

**Test.** `test_known_items_are_those_that_the_job_read` in `tests/cluster/test_published_top_k.py`.
