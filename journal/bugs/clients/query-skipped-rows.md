# Queries applied the limit of skipped rows to each file

**Found by** an independent tester (a language model).

**Symptom.** With a limit of 25, `evaluate` dropped 1,000 rows unreported, and `--exclude-rated` recommended the items of rows
with an empty rating.

**Cause.** Only ingest added up the counts of the splits, and `--exclude-rated` validated values that it does not use.

**Fix.** Queries add up and report the counts. `--exclude-rated` reads no values.

**Cost.** None.

**Test.** `tests/cluster/test_query_inputs.py`.
