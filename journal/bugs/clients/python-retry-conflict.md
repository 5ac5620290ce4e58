# A retry with the id that the error named got 409

**Found by** an independent tester (a language model).

**Symptom.** After `ClusterUnavailableError`, submitting the same frame with the named request id was refused.

**Cause.** The staged file's name came from a random key, while the executable generated the request id, so the retry named
another file.

**Fix.** Python generates the request id and derives the name from it.

**Cost.** None.

**Test.** `tests/cluster/test_python_inputs.py`.
