# Memory addresses were trained as ids

**Found by** an independent tester (a language model).

**Symptom.** A Polars column of UUID objects gave one user per row. Categorical columns raised an Arrow exception.

**Cause.** Polars exports objects as pointers, and the package wrote every column as it was exported. In pandas, the default text
of an object is its address too.

**Fix.** Polars objects are converted by value, as those of pandas are, and an object without a text of its own is null.
Dictionaries are decoded. Any other type that Parquet lacks is a `UsageError`.

**Cost.** Categorical columns take their decoded size in memory while the file is written.

**Test.** `tests/cluster/test_python_inputs.py`.
