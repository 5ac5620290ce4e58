# A table whose markers were out of reach was read as plain files

**Found by** an independent tester (a language model).

**Symptom.** Deleted rows were trained from a Delta partition whose `_delta_log` the credentials could not read, and from an
Iceberg `write.data.path`.

**Cause.** A denied request counted as an absent marker, and field ids only gave a warning.

**Fix.** Table writers put a UUID in each file's name. Such a file is refused if it has field ids, or if the markers above its
`KEY=VALUE` directories are denied. Refusing at every denial was rejected: credentials that are limited to a prefix are always
denied the bucket's root.

**Cost.** A plain Spark partition under such credentials needs a file list, or permission to list its parent.

**Test.** `tests/cluster/test_denied_table_markers.py` and `test_iceberg_input.py`.
