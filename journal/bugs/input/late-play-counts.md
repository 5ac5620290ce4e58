# A count column that started empty was ignored

**Found by** an independent tester (a language model).

**Symptom.** With `listens` empty in the first 40 rows, every row counted as 1. The same rows in reverse order were refused as ambiguous.

**Cause.** A sample without a value counted as evidence that the column has no numbers.

**Fix.** A column's sample is its first 40 fields that are not missing. Each split of CSV counts the numbers among them, and the sum over the input decides.
A first fix let each split decide. A second tester showed that it missed parts without a header, and refused a column of comments for one `100`.
Refusing every column that starts empty would also refuse the many files with an empty `comment`.

**Tests.** "counts that start late", in CSV and Parquet, and "text that starts late" in `test_input_content.py`.

A third tester showed that the sum refused postcodes that are text first and numbers later. A file whose first 40 fields are all text, and no placeholder such as `n/a` or `-`, now decides ("numbers after web").
