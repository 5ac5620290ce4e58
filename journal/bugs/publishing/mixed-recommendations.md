# A reader could mix the recommendations of two versions

Found by an independent tester (a language model).

**Symptom.** Two versions with one digest, such as of ratings that differ by a constant, were published in turn to a fixed directory. PyArrow returned
tables with rows of both.

**Cause.** Ranking parts were named after the digest and the top-k, which determine neither the scores nor the excluded pairs.

**Fix.** A publication that would give a published name other content appends a suffix of its own to the names of its parts. A suffix on every table
was rejected, since a published table must equal that of `recommend --all-users`. A reader that stays paused across two publications, of which only
the second has its table's digest, is not covered.

A second tester found that the first fix renamed suffixed parts at every repetition. Equal content now keeps its names.

**Test.** `test_different_recommendations_have_different_part_names` in `tests/cluster/test_publication_identity.py`, which failed before the fix.
