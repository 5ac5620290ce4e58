"""Loads a model directory (docs/formats.md) as NumPy arrays."""

import contextlib
import json
import os
import re
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.fs
import pyarrow.parquet as pq
from numpy.typing import NDArray

from dsgd._command import DsgdError
from dsgd._ids import format_id
from dsgd._types import Id, Location


@dataclass(frozen=True)
class FactorTable:
    """The rows of all users or all items, in ascending id order."""

    ids: NDArray[Any]  # int64, uint64, or str objects.
    features: NDArray[np.float32]  # C-contiguous, with shape (len(ids), rank).
    biases: NDArray[np.float32]

    def get_index(self, row_id: Id) -> int:
        """Return the row of `row_id`, or raise KeyError. An id is its text, so 7 equals "7"."""
        text = format_id(row_id)
        try:
            key = np.array(text, self.ids.dtype)
        except (ValueError, OverflowError):
            raise KeyError(row_id) from None
        index = int(np.searchsorted(self.ids, key))
        if index == len(self.ids) or str(self.ids[index]) != text:
            raise KeyError(row_id)
        return index


@dataclass(frozen=True)
class Factors:
    """score = global_bias + user bias + item bias + dot(user features, item features)."""

    users: FactorTable
    items: FactorTable
    global_bias: float
    metadata: dict[str, Any]  # The content of model.json.


def get_environment_value(*names: str) -> str | None:
    """Return the value of the first of `names` that is set and not empty."""
    return next(filter(None, map(os.environ.get, names)), None)


def open_directory(location: Location) -> Any:
    """Return a file system rooted at `location`. S3 has the settings of the executable."""
    text = os.fspath(location)
    if not text.startswith("s3://"):
        return pyarrow.fs.SubTreeFileSystem(os.path.abspath(text), pyarrow.fs.LocalFileSystem())
    s3_file_system = pyarrow.fs.S3FileSystem(
        region=get_environment_value("AWS_REGION", "AWS_DEFAULT_REGION"),
        endpoint_override=get_environment_value("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
        tls_ca_file_path=get_environment_value("AWS_CA_BUNDLE", "SSL_CERT_FILE"),
    )
    return pyarrow.fs.SubTreeFileSystem(text.removeprefix("s3://"), s3_file_system)


def read_json(directory: Any, path: str) -> Any:
    """Return the content of a JSON file."""
    with directory.open_input_stream(path) as file:
        return json.loads(file.read())


def read_part(directory: Any, path: str, columns: list[str], digest: str) -> Any:
    """Return an Arrow table, after checking that the part belongs to the model `digest`."""
    with pq.ParquetFile(path, filesystem=directory) as file:
        if (file.metadata.metadata or {}).get(b"dsgd.digest") != digest.encode():
            raise DsgdError(f"{path} is not a part of the model with digest {digest}")
        return file.read(columns, use_threads=False)


def load_table(directory: Any, table: str, metadata: dict[str, Any]) -> FactorTable:
    """Read each part straight into its sorted rows, so that the features are held only once."""
    shard = metadata.get("shard", {"index": 0, "count": 1})
    stripes = range(shard["index"], metadata["dataset"]["grid_size"], shard["count"])
    # Releases before 0.4.0 wrote no checksum, and no digest in the names.
    suffix = f"-{metadata['digest'][:16]}" if "checksum" in metadata else ""
    paths = [f"{table}/part-{stripe:05}{suffix}.parquet" for stripe in stripes or [shard["index"]]]
    digest, rank = metadata["digest"], metadata["options"]["rank"]
    with ThreadPoolExecutor(pa.cpu_count()) as pool:
        id_tables = list(pool.map(lambda path: read_part(directory, path, ["id"], digest), paths))
        ids = pa.concat_tables(id_tables)["id"]
        order = pc.sort_indices(ids).to_numpy()
        rows = np.empty(len(order), np.int64)
        rows[order] = np.arange(len(order))
        features = np.empty((len(rows), rank), np.float32)
        biases = np.empty(len(rows), np.float32)

        def load_part(path: str, part_rows: NDArray[np.int64]) -> None:
            part = read_part(directory, path, ["features", "bias"], digest)
            features[part_rows] = pc.list_flatten(part["features"]).to_numpy().reshape(-1, rank)
            biases[part_rows] = part["bias"].to_numpy()

        part_ends = np.cumsum([len(table) for table in id_tables])
        list(pool.map(load_part, paths, np.split(rows, part_ends[:-1])))
    return FactorTable(ids.to_numpy()[order], features, biases)


def load_factors(directory: Location) -> Factors:
    """Load a model directory, local or on S3, or one shard of an export.

    The root of a publication to ROOT/{version} gives its newest version.
    """
    file_system = open_directory(re.sub(r"/[^/]*\{version\}[^/]*/?$", "", os.fspath(directory)))
    with contextlib.suppress(OSError):  # The read of model.json reports a real failure.
        name = read_json(file_system, "latest.json")["path"].rpartition("/")[2]
        file_system = pyarrow.fs.SubTreeFileSystem(name, file_system)
    metadata = read_json(file_system, "model.json")
    users = load_table(file_system, "users.parquet", metadata)
    items = load_table(file_system, "items.parquet", metadata)
    return Factors(users, items, metadata["global_bias"], metadata)
