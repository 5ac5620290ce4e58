# A count column that started empty was ignored

**Found by** an independent tester (a language model).

**Symptom.** With `listens` empty in the first 40 rows, every row counted as 1. The same rows in reverse order were refused as ambiguous.

**Cause.** A sample without a value counted as evidence that the column has no numbers.

**Fix.** A column's sample is its first 40 fields that are not missing. The CSV reader collects them as it goes, and repeats the choice of columns at the end of the split.
Refusing every column that starts empty would also refuse the many files with an empty `comment`.

**Tests.** "counts that start late", in CSV and Parquet, and "text that starts late" in `test_input_content.py`.
