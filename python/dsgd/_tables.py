"""Resolves a snapshot of a Delta or Iceberg table into a file list (src/io/sources/file_list.h).

The caller opens the table, so this module imports neither deltalake nor pyiceberg.
"""

import json
import os
from collections.abc import Iterator
from typing import Any, NoReturn, Protocol, TypeAlias, TypeGuard, runtime_checkable
from urllib.parse import unquote, urlsplit

import pyarrow as pa
import pyarrow.parquet as pq

from dsgd._command import DsgdError, UsageError
from dsgd._factors import open_directory, read_file
from dsgd._types import Location

FILE_LIST_SUFFIX = ".files.json"
# Each leaves the meaning of the data files unchanged, or check_delta_table checks its use.
DELTA_READER_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
}


@runtime_checkable
class DeltaTable(Protocol):
    """A deltalake.DeltaTable, at the version that it has loaded."""

    def get_add_actions(self) -> Any: ...

    def schema(self) -> Any: ...


@runtime_checkable
class IcebergTable(Protocol):
    """A PyIceberg table, at its current snapshot."""

    def current_snapshot(self) -> Any: ...

    def scan(self) -> Any: ...


@runtime_checkable
class IcebergScan(Protocol):
    """The result of a PyIceberg table's scan(snapshot_id=...)."""

    def plan_files(self) -> Any: ...

    def projection(self) -> Any: ...


Table: TypeAlias = DeltaTable | IcebergTable | IcebergScan
DataFile: TypeAlias = tuple[str, dict[str, Any]]  # The location and the partition values.


def is_table(value: object) -> TypeGuard[Table]:
    """Return whether `value` is a Delta or Iceberg table. A frame's columns are attributes too."""
    return issubclass(type(value), DeltaTable | IcebergTable | IcebergScan)


def refuse_table(location: str, cause: str) -> NoReturn:
    """Raise the error for a table whose data files do not hold exactly its rows."""
    raise DsgdError(
        f"{location}: cannot read a table with {cause}; write its rows to a new table or to "
        "plain Parquet"
    )


def normalize_location(location: str) -> str:
    """Return a local path or an s3:// URI for Hadoop's spellings of them."""
    scheme, _, path = location.partition(":")
    if scheme == "file":
        return path.removeprefix("//")
    return f"s3:{path}" if scheme in ("s3a", "s3n") else location


def check_delta_table(table: Any) -> None:
    """Raise DsgdError unless the table's data files can be read as plain Parquet."""
    if features := set(table.protocol().reader_features or ()) - DELTA_READER_FEATURES:
        refuse_table(table.table_uri, f"the reader features {sorted(features)}")
    mode = table.metadata().configuration.get("delta.columnMapping.mode", "none")
    if mode.lower() != "none":
        refuse_table(table.table_uri, f"mapped columns (delta.columnMapping.mode is {mode!r})")
    if any(batch.num_rows for batch in table.deletion_vectors()):
        refuse_table(table.table_uri, "deletion vectors")


def list_delta_files(table: Any) -> Iterator[DataFile]:
    """Yield the live files of a DeltaTable."""
    check_delta_table(table)
    actions = pa.table(table.get_add_actions())
    names = [name for name in ("path", "partition") if name in actions.column_names]
    for action in actions.select(names).to_pylist():
        uri = action["path"]
        if not urlsplit(uri).scheme:
            uri = os.path.join(table.table_uri, uri)
        yield unquote(uri), action.get("partition") or {}


def check_iceberg_columns(scan: Any, location: str) -> None:
    """Raise DsgdError unless each column of the file has the same name in the scan's schema."""
    field_ids = {field.name: field.field_id for field in scan.projection().fields}
    name_mapping = scan.table_metadata.name_mapping() or ()
    with scan.io.new_input(location).open() as file:
        schema = pq.read_schema(file)
    for field in schema:
        if field_id := (field.metadata or {}).get(b"PARQUET:field_id"):
            possible_ids = {int(field_id)}
        else:  # An imported file has no field ids.
            possible_ids = {entry.field_id for entry in name_mapping if field.name in entry.names}
        if possible_ids != {field_ids.get(field.name)}:
            refuse_table(location, f"mapped columns ({field.name!r} was renamed or dropped)")


def get_iceberg_partition_values(scan: Any, file: Any) -> dict[str, Any]:
    """Return the values of the identity partitions. Other transforms do not replace a column."""
    spec = scan.table_metadata.specs()[file.spec_id]
    columns = {column.field_id: column for column in scan.projection().fields}
    return {
        column.name: field.transform.to_human_string(column.field_type, file.partition[index])
        for index, field in enumerate(spec.fields)
        if str(field.transform) == "identity" and (column := columns.get(field.source_id))
    }


def list_iceberg_files(scan: Any) -> Iterator[DataFile]:
    """Yield the live files of a PyIceberg scan."""
    metadata = scan.table_metadata
    has_filter = type(scan.row_filter).__name__ != "AlwaysTrue"
    if has_filter or scan.limit is not None or "*" not in scan.selected_fields:
        raise UsageError(
            "an Iceberg scan must not set row_filter, selected_fields or limit; use since, until "
            "and the column options, or pass scan.to_arrow()"
        )
    for task in scan.plan_files():
        if task.delete_files:
            refuse_table(metadata.location, "delete files or deletion vectors")
        if task.file.file_format.name != "PARQUET":
            refuse_table(metadata.location, f"{task.file.file_format.name} data files")
        # Schema ids rise from 0, and old schemas may have expired.
        if any(schema.schema_id > 0 for schema in metadata.schemas):
            check_iceberg_columns(scan, task.file.file_path)
        yield task.file.file_path, get_iceberg_partition_values(scan, task.file)


def format_file_list(table: Table) -> bytes:
    """Return the content of the file list, which is equal for equal snapshots."""
    if isinstance(table, DeltaTable):
        files = list_delta_files(table)
        schema = table.schema()
    else:
        scan = table.scan() if isinstance(table, IcebergTable) else table
        files = list_iceberg_files(scan)
        schema = scan.projection()
    entries = [
        {"path": normalize_location(location), "partition_values": values}
        for location, values in sorted(files, key=lambda file: file[0])
    ]
    content = {"columns": [field.name for field in schema.fields], "files": entries}
    return json.dumps(content, default=str, indent=1, sort_keys=True).encode()


def write_file_list(table: Table, output: Location) -> None:
    """Write the live files of `table` to `output`, local or on S3, which is then a valid INPUT.

    `output` must end with ".files.json". Raises DsgdError if the snapshot has deletion vectors,
    delete files or mapped columns.
    """
    if not is_table(table):
        raise TypeError(f"expected a Delta or Iceberg table, got {type(table).__name__}")
    directory, name = os.path.split(output)
    if not name.endswith(FILE_LIST_SUFFIX):
        raise UsageError(f"output is {name!r}; expected a name that ends with {FILE_LIST_SUFFIX}")
    content = format_file_list(table)
    with open_directory(directory).open_output_stream(name) as stream:
        stream.write(content)
    # PyArrow takes an incomplete reply of S3 for a finished upload.
    if read_file(open_directory(directory), name) != content:
        raise OSError(f"{os.fspath(output)} does not have the content that was written to it")
