# A pandas count replaced the item ids

Found by an independent tester (a language model).

**Symptom.** `groupby([user, item])[item].count()` trained 5 items instead of 59.

**Cause.** An index level was dropped if a column had its name, whatever the values.

**Fix.** It is dropped only if the values are equal. Otherwise the name is ambiguous, as in a CSV file. A count named `time` is still not read as a
value, since a column of that name usually holds times.

The first version also compared types, and refused a frame after `convert_dtypes()`, as a second tester showed.

**Test.** `test_a_column_does_not_hide_an_index_level_with_other_values` in `tests/cluster/test_python_package.py`, which failed before.
