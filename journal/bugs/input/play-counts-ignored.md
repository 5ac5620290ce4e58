# Play counts were replaced by 1

**Found by** an independent tester (a language model).

**Symptom.** The output of pandas' `agg({"plays": ["sum"]})`, and counts in a Parquet string column with an unknown name, trained
every pair as one play.

**Cause.** The search for a possible value column ignored every unnamed column and every string column.

**Fix.** Only the first column may be an unnamed index. A string column is sampled, unless its name ends in `id`.

**Cost.** Plays with other numbers in a string column need `--value-column none`.

**Test.** `tests/cluster/test_input_content.py`.
