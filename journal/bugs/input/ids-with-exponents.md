# Ids with an exponent became new users

Found by an independent tester (a language model).

**Symptom.** One missing id made pandas write a part's 64-bit ids as `3.9694818546794086e+18`. The job trained 398 users instead of 199, with no
warning.

**Cause.** Only a zero fraction was recognized as a float, so any other was a text id.

**Fix.** An unquoted id with an exponent is a malformed row in a column of numbers, as an inexact float is in Parquet. That also covers R's `1e+05`
and a spreadsheet's `1.23457E+11`.

A second tester noticed that Python writes floats from 2^53 to 1e16 in full, and a third wrote larger ones with `%.1f`. So every id from 2^53 on with a zero fraction is refused.

**Test.** `tests/cluster/test_input_content.py`.
