# Ids changed on their way into a query

**Found by** an independent tester (a language model).

**Symptom.** `--exclude '[unknown]'` lost its brackets. Python lost an id with a leading U+FEFF or spelled `7.0`, and failed on a
line break. The Faiss example recommended played tracks for float ids.

**Cause.** CLI11 reads brackets as a list. Python passed ids as lines, and Python and the example compared the given text with the
resolved id.

**Fix.** Every bracketed argument is escaped for CLI11. Python passes ids as JSON and receives the resolved ones. The example
converts ids as training does.

**Cost.** CLI11's undocumented list syntax `[10,20]` is gone.

**Test.** `tests/cluster/test_python_inputs.py`.
