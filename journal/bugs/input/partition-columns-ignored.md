# Partition columns were ignored in the choice of columns

**Found by** an independent tester (a language model).

**Symptom.** A table partitioned by `item_id` trained `artist_id` as the item. Column indexes selected other columns in a
partitioned Delta table than in its rows, and in an Iceberg table whose columns had been moved.

**Cause.** Columns were chosen from each data file, which lacks the partition columns.

**Fix.** A partition key competes for a role as a column would, and the job fails if it wins or ties. A file list names the
table's columns, and indexes count those.

**Cost.** A file list that 0.4.0 wrote has no column names, so it must be written again for use with indexes.

**Test.** `tests/cluster/test_input_content.py` and `tests/cluster/test_python_inputs.py`.
