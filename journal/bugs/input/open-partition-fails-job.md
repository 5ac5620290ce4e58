# A file outside the time window failed the job

**Found by** an independent tester (a language model).

**Symptom.** An empty or `._COPYING_` file in today's partition failed a job whose `--until` excluded it.

**Cause.** Files were checked before partitions were pruned.

**Fix.** The listing records the errors, and raises those that remain after pruning.

**Cost.** None.

**Test.** `tests/cluster/test_input_files.py`.
