"""Turns paths, tables, data frames and sparse matrices into the INPUT arguments of a command."""

import contextlib
import hashlib
import json
import math
import numbers
import os
import tempfile
import uuid
import warnings
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any, Protocol, Self, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from dsgd._command import UsageError
from dsgd._ids import format_id
from dsgd._tables import FILE_LIST_SUFFIX, Table, format_file_list, is_table
from dsgd._types import Location


class DataFrame(Protocol):
    """A pandas or Polars DataFrame, or an Arrow table."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


class SparseMatrix(Protocol):
    """A SciPy sparse matrix or array, with users as rows and items as columns."""

    def tocoo(self) -> Any: ...


Ratings: TypeAlias = Location | Sequence[Location] | DataFrame | SparseMatrix | Table

# Of the Parquet files of one table in memory. The last file may have fewer rows.
MIN_FILE_ROW_COUNT = 2**20
MAX_FILE_COUNT = 64

BYTES_TYPES = (bytes, bytearray, memoryview)
# Arrow converts the values of one such group of types without changing their meaning.
COMPATIBLE_TYPES = ((numbers.Real,), (bool, np.bool_), (str,), BYTES_TYPES)


def format_cell(value: Any) -> str | None:
    """Return the text of one value in a column of mixed types, or None if it has none."""
    is_fractional_type = isinstance(value, float | np.floating | Decimal)
    if value is None or (is_fractional_type and math.isnan(value)):
        return None
    if is_fractional_type and math.isfinite(value) and value == int(value):
        try:
            return format_id(value)
        except UsageError:
            # Only the executable knows whether the column is read, and it refuses a null there.
            message = "in a mixed column, a number too large for a float to be exact counts as null"
            warnings.warn(message, stacklevel=1)
            return None
    if isinstance(value, str):
        return format_id(value)
    if isinstance(value, BYTES_TYPES):
        return bytes(value).decode(errors="backslashreplace")
    text = str(value)
    # The default text of an object is its memory address.
    return None if text.startswith("<") and text == object.__repr__(value) else text


def convert_column(column: Any) -> Any:
    """Return an Arrow array of a pandas Series or a list.

    Values without a common type become text, as in a CSV file. Arrow would coerce them to the type
    of the first, and so read Unix seconds after a timestamp as microseconds.
    """
    is_list = isinstance(column, list)
    if not is_list and hasattr(column, "cat") and len(set(map(type, column.cat.categories))) > 1:
        column = column.astype(object)
    types = set()
    if is_list or column.dtype == object:
        types = set(map(type, column if is_list else column.dropna())) - {type(None)}
    if len(types) < 2 or any(
        all(issubclass(value_type, group) for value_type in types) for group in COMPATIBLE_TYPES
    ):
        with contextlib.suppress(pa.ArrowException, OverflowError):
            return pa.array(column, from_pandas=True)
    values = column if is_list else column.astype(object).where(column.notna(), None)
    if uuid.UUID in types:
        values = [
            uuid.UUID(bytes=bytes(value))
            if isinstance(value, BYTES_TYPES) and len(value) == 16
            else value
            for value in values
        ]
    return pa.array(map(format_cell, values), pa.string())


def convert_polars_frame(frame: Any) -> Any:
    """Return an Arrow table. Polars exports objects as pointers, and Arrow has no int128."""
    arrays = [
        convert_column(column.to_list())
        if str(column.dtype) in ("Object", "Int128", "UInt128")
        else column.to_arrow()
        for column in frame.get_columns()
    ]
    return pa.Table.from_arrays(arrays, frame.columns)


def decode_dictionaries(table: Any) -> Any:
    """Return `table` with plain values, since Arrow cannot write every dictionary to Parquet."""
    for index, field in enumerate(table.schema):
        if pa.types.is_dictionary(field.type):
            value_type = field.type.value_type
            if value_type in (pa.string(), pa.string_view()):
                value_type = pa.large_string()
            chunks = [
                chunk.dictionary.cast(value_type).take(chunk.indices)
                for chunk in table.column(index).chunks
            ]
            table = table.set_column(index, field.name, pa.chunked_array(chunks, value_type))
    return table


def remove_field_ids(table: Any) -> Any:
    """Return `table` without the Parquet field ids that would mark it as a file of Iceberg."""
    schema = pa.schema([field.remove_metadata() for field in table.schema])
    return pa.Table.from_arrays(table.columns, schema=schema)


def has_same_values(column: Any, level: Any) -> bool:
    """Return whether a pandas column and an index level are equal, or are as text."""
    return level.equals(column.to_frame(0).set_index(0).index) or all(
        format_cell(first) == format_cell(second)
        for first, second in zip(column, level, strict=True)
    )


def convert_pandas_frame(frame: Any) -> Any:
    """Return an Arrow table of the columns and the named index levels of a DataFrame or Series."""
    if frame.ndim == 1:
        frame = frame.to_frame("value" if frame.name is None else frame.name)
    columns = list(frame.items())
    # The index comes last, so that column numbers are those of the frame.
    level_columns = [
        (level.name, level.to_series())
        for level in map(frame.index.get_level_values, range(frame.index.nlevels))
        if level.name is not None
        and not any(
            name == level.name and has_same_values(column, level) for name, column in columns
        )
    ]
    columns += level_columns
    # Integer labels are the column numbers of a file that was read without a header.
    if level_columns and all(isinstance(name, numbers.Integral) for name, _ in columns):
        columns.sort(key=lambda column: column[0])
    arrays = [convert_column(column) for _, column in columns]
    return pa.Table.from_arrays(arrays, [str(name) for name, _ in columns])


def convert_to_table(ratings: Any) -> Any:
    """Return an Arrow table. A matrix's stored entries are the ratings and its indices the ids."""
    if hasattr(ratings, "iloc"):
        return convert_pandas_frame(ratings)
    if hasattr(ratings, "get_columns"):
        return convert_polars_frame(ratings)
    if hasattr(ratings, "__arrow_c_stream__"):
        return pa.table(ratings)
    if hasattr(ratings, "tocoo"):
        matrix = ratings.tocoo()
        values = matrix.data.astype("float32")
        return pa.table({"user_id": matrix.row, "item_id": matrix.col, "value": values})
    raise TypeError(
        f"expected a path, a DataFrame or a SciPy sparse matrix, got {type(ratings).__name__}"
    )


def format_location(location: Location) -> str:
    """Return `location` in a form that cannot be taken for an option or a model name."""
    text = os.fspath(location)
    return (
        text if "://" in text or text.startswith(("synthetic:", "s3:/")) else os.path.abspath(text)
    )


class StagedInputs:
    """Parquet copies of in-memory ratings and file lists of tables, kept until remove_files.

    A file's name depends only on `key` and its content, so a repeated submit names the same file.
    """

    def __init__(self, directory: Location | None = None, key: str | None = None) -> None:
        self._directory = Path(directory or tempfile.gettempdir()).absolute()
        # Workers that read a directory of the caller's choice may run as another user.
        self._mode = 0o600 if directory is None else 0o666
        self._key = key or uuid.uuid4().hex
        self._paths: list[Path] = []
        self._new_paths: list[Path] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.remove_files()

    def add_optional_input(self, ratings: Ratings | None) -> list[str] | None:
        """Return the value of an option that takes an input."""
        return None if ratings is None else self.add_input(ratings)

    def add_input(self, ratings: Ratings) -> list[str]:
        """Return the INPUT arguments for `ratings`."""
        if isinstance(ratings, str | os.PathLike):
            return [format_location(ratings)]
        if isinstance(ratings, Sequence):
            return [format_location(location) for location in ratings]
        if is_table(ratings):
            content = format_file_list(ratings)
            return [self._write_file(FILE_LIST_SUFFIX, lambda path: path.write_bytes(content))]
        try:
            table = remove_field_ids(decode_dictionaries(convert_to_table(ratings)))
            return self._write_table(table)
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError) as error:
            raise UsageError(
                f"cannot write the input as Parquet: {error}; cast or drop that column"
            ) from error

    def add_list(self, option: str, entries: Sequence[str]) -> dict[str, object]:
        """Return options that pass `entries` in a file, since a command line has a size limit."""
        content = json.dumps(list(entries)).encode()
        location = self._write_file(".ids.json", lambda path: path.write_bytes(content))
        return {f"{option}_file": location}

    def remove_files(self, kept_locations: Sequence[str] = ()) -> None:
        """Delete the copies, except for those in `kept_locations`."""
        for path in self._paths:
            if str(path) not in kept_locations:
                path.unlink(missing_ok=True)

    def remove_new_files(self) -> None:
        """Delete the copies except those that an earlier submit wrote, whose job may need them."""
        for path in self._new_paths:
            path.unlink(missing_ok=True)

    def _write_table(self, table: Any) -> list[str]:
        """Write ranges of rows to separate files in parallel. Arrow encodes one file serially."""
        # The files must not depend on this host's CPUs, so that a repeated submit names the same.
        file_row_count = max(MIN_FILE_ROW_COUNT, math.ceil(len(table) / MAX_FILE_COUNT))

        def write_rows(offset: int) -> str:
            rows = table.slice(offset, file_row_count)
            # An error message has a file's name, and a row number within that file.
            suffix = f"-after-row-{offset}.parquet" if offset else ".parquet"
            return self._write_file(suffix, partial(pq.write_table, rows, use_dictionary=False))

        with ThreadPoolExecutor(pa.cpu_count()) as pool:
            return list(pool.map(write_rows, range(0, max(len(table), 1), file_row_count)))

    def _write_file(self, suffix: str, write_content: Callable[[Path], object]) -> str:
        partial_path = self._directory / f".dsgd-{uuid.uuid4().hex}"
        try:
            partial_path.touch(self._mode, exist_ok=False)
            write_content(partial_path)
            with partial_path.open("rb") as file:
                digest = hashlib.file_digest(file, lambda: hashlib.sha256(self._key.encode()))
            path = self._directory / f"dsgd-{digest.hexdigest()[:32]}{suffix}"
            # A running job would take a rewritten file for changed input.
            if not path.exists():
                self._new_paths.append(partial_path.rename(path))
        finally:
            partial_path.unlink(missing_ok=True)
        self._paths.append(path)
        return str(path)
