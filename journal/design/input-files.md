# Which files an input is

**Problem.** Release 0.5.0 exited 0 on the visible part of an unfinished Spark write, on a Hive table's `base_N` together with the deltas that it replaces,
on the dead files of an Iceberg table, and on a streaming sink without a lost file. It reused stored segments by size and time. A tester (a language model)
showed most of these with generated warehouse exports, and found that ordinary exports were refused.

**Rule.** Names and a writer's documented markers decide which files are live. If they cannot, the job fails, and a file list settles it.

| Case | Rejected | Chosen |
|---|---|---|
| `_temporary` | Accepting it beside `_SUCCESS`: an append keeps the old marker. Refusing only the partitions inside it: a task that has not started has none | Refused, unless it is in a partition outside the window |
| Hive's transactions | The newest base and later deltas: only the metastore knows the aborted ones | Refused |
| Field ids | A warning. Requiring a UUID in the name too: it refused Flink's Protobuf files, and missed renamed files | Refused, unless the footer names Protobuf or Thrift. Python removes them from frames |
| A sink's lost file | Any date in its path: [four bugs](../bugs/input/sink-with-unrelated-date.md). The log's `modificationTime`: it says nothing about a column of later times | Ignored only if `--time-column` is its partition key, and outside the window |
| Side files | Skipping whatever does not parse, or every `*.json`: that drops data | A list of names. A Redshift manifest must agree with the parts |
| S3 name prefix | Every key with that prefix: `plays` would include `plays_test` | Only the suffixes of `UNLOAD` |
| Untyped bytes | Deciding per value: a column then mixes text and hexadecimal ids. Hexadecimal after any one odd value: a Latin-1 name would change every id | Hexadecimal if most of 256 values are not printable UTF-8. Otherwise invalid UTF-8 is a malformed row |
| Fields of structs | Making every field a column: unused numbers would compete for the value | Only those that an option names |

## File versions

| Option | Result |
|---|---|
| A HEAD request for each ETag | Arrow's listing omits the tags, but this adds a serial request per object |
| **The ETags in the listing's XML** | The HTTP client already parses each page to verify it, so there is no further request |
| `statx` with `AT_STATX_FORCE_SYNC` on network mounts | Not tried: a FUSE daemon may still answer from its own cache |
| A hash on network mounts | Not tried: one worker would read the whole input before all of them read it |
| **No version on network mounts** | Jobs on NFS always ingest. Hashing in parallel, during the read, could lift that |

## Cost

Ingest seconds of `dsgd train --rank 4 --epochs 1 --threads 2`, median and range of five alternating runs on two cores of a busy machine. The differences are noise.

| Input | 0.5.0 | With these rules |
|---|---|---|
| 10M rows of Parquet | 0.47 (0.39 to 0.65) | 0.45 (0.39 to 0.52) |
| The same with text ids | 0.73 (0.65 to 0.90) | 0.73 (0.68 to 1.07) |
| 10M rows of CSV | 0.82 (0.77 to 0.93) | 0.84 (0.75 to 1.02) |
| 1M rows in 5,000 files | 2.06 (1.60 to 2.86) | 1.69 (1.41 to 2.47) |

The tests are in `tests/cluster/test_input_files.py`, `test_s3_input.py` and `test_stored_segments.py`.
