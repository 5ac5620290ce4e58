# Reading Delta and Iceberg tables

Release 0.3.0 refused both formats, because a table's directory also holds deleted and replaced rows. Each job
needed an export of its whole input.

| Option | Result |
|---|---|
| Parse the logs in C++ | Not built; see [tables-and-s3.md](tables-and-s3.md) |
| Read the rows in Python and stage a copy | Not built. Every row would pass through the client |
| Pass each live file as an INPUT | Not built. A command line has a size limit, the table checks would need a switch, and a Delta file's path need not show its partition values |
| Resolve the snapshot in Python into a `*.files.json` INPUT | Chosen. Workers read the table's own files, and every option and API field that takes an input accepts it |

A model from a table has the digest of a model from its live rows (`test_delta_input.py`, `test_iceberg_input.py`;
deltalake 1.5.0, PyIceberg 0.11.1). The tests add a deletion vector, a column mapping and a delete file to tables
that those libraries wrote. No table from Spark was tested, and the time to resolve a large table was not measured.

Iceberg identifies columns by field id, and the reader by name. Refusing every table with a rename in its history
would also refuse one whose files have been rewritten since. Instead, if the schema has ever changed, the client
compares each live file's footer with the snapshot's schema.

PyIceberg is not in `environment.yml`, because no build for its Python version was available. `make test-iceberg` runs
its tests in a second environment.
