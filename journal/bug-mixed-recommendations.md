# A reader can mix the recommendations of two versions

Found by an independent tester (a language model).

**Symptom.** Two versions with one digest, such as of ratings that differ by a constant, were published in turn to a fixed directory. PyArrow returned
tables with rows of both.

**Cause.** Ranking parts are named after the digest and the top-k, which determine neither the scores nor the excluded pairs.

**Fix.** Open. A name that also covers those would fix it, but changes the documented names of the parts. `{version}` avoids the bug.

**Test.** `test_different_recommendations_have_different_part_names` in `tests/cluster/test_publication_identity.py`, which is expected to fail.
