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

from dsgd._checksums import compute_metadata_checksum, compute_part_checksum
from dsgd._command import DsgdError
from dsgd._ids import format_id
from dsgd._types import Id, Location

TABLE_NAMES = ("users.parquet", "items.parquet")
S3_RETRY_COUNT = 2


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


def read_file(directory: Any, path: str) -> bytes:
    """Return the content of a file."""
    with directory.open_input_stream(path) as file:
        return bytes(file.read())


def read_part(
    directory: Any, path: str, columns: list[str], metadata: dict[str, Any]
) -> tuple[Any, str]:
    """Return an Arrow table and the footer's checksum, if the part belongs to `metadata`."""
    with pq.ParquetFile(path, filesystem=directory) as file:
        footer, digest = file.metadata.metadata or {}, metadata["digest"]
        if footer.get(b"dsgd.digest") != digest.encode():
            raise DsgdError(f"{path} is not a part of the model with digest {digest}")
        table = file.read(columns, use_threads=False)
    # Without a checksum, only a second read reveals a buffer that an S3 reply did not fill.
    if "checksum" not in metadata:
        with pq.ParquetFile(path, filesystem=directory) as file:
            if not table.equals(file.read(columns, use_threads=False)):
                raise DsgdError(f"two reads of {path} returned different rows")
    return table, footer.get(b"dsgd.checksum", b"").decode(errors="replace")


def load_table(directory: Any, table: str, metadata: dict[str, Any]) -> FactorTable:
    """Read each part straight into its sorted rows, so that the features are held only once."""
    shard = metadata.get("shard", {"index": 0, "count": 1})
    stripe_count = max(metadata["dataset"]["grid_size"], shard["index"] + 1)
    stripes = range(shard["index"], stripe_count, shard["count"])
    # Releases before 0.4.0 wrote no checksum, and no digest in the names.
    suffix = f"-{metadata['digest'][:16]}" if "checksum" in metadata else ""
    paths = [f"{table}/part-{stripe:05}{suffix}.parquet" for stripe in stripes]
    if "shard" in metadata:  # No checksum covers that key.
        files = directory.get_file_info(pyarrow.fs.FileSelector(table))
        if {file.path for file in files if file.base_name.startswith("part-")} - set(paths):
            raise DsgdError(f"{table} has other parts than those of the shard {shard}")
    rank = metadata["options"]["rank"]
    with ThreadPoolExecutor(pa.cpu_count()) as pool:
        id_tables = list(
            pool.map(lambda path: read_part(directory, path, ["id"], metadata)[0], paths)
        )
        ids = pa.concat_tables(id_tables)["id"]
        order = pc.sort_indices(ids).to_numpy()
        rows = np.empty(len(order), np.int64)
        rows[order] = np.arange(len(order))
        features = np.empty((len(rows), rank), np.float32)
        biases = np.empty(len(rows), np.float32)

        def load_part(index: int, part_rows: NDArray[np.int64]) -> None:
            part, checksum = read_part(directory, paths[index], ["features", "bias"], metadata)
            part_features = pc.list_flatten(part["features"]).to_numpy().reshape(-1, rank)
            part_biases = part["bias"].to_numpy()
            if "checksum" in metadata and checksum != compute_part_checksum(
                id_tables[index]["id"].to_numpy().tolist(),
                part_features,
                part_biases,
                2 * stripes[index] + TABLE_NAMES.index(table),
            ):
                raise DsgdError(f"the rows of {paths[index]} do not match its checksum")
            features[part_rows], biases[part_rows] = part_features, part_biases

        part_ends = np.cumsum([len(table) for table in id_tables])
        list(pool.map(load_part, range(len(paths)), np.split(rows, part_ends[:-1])))
    return FactorTable(ids.to_numpy()[order], features, biases)


def load_model(file_system: Any, name_pattern: str | None, allow_unverified: bool) -> Factors:
    """Load and verify the model in the root of `file_system`, or the one that latest.json names."""
    latest = None
    with contextlib.suppress(OSError):  # The read of model.json reports a real failure.
        latest = json.loads(read_file(file_system, "latest.json"))
    if latest:
        name = latest["path"].rpartition("/")[2]
        if name_pattern and name != name_pattern.replace("{version}", str(latest["version"])):
            raise DsgdError(
                f"nothing is published to {name_pattern}: latest.json names {name}, of another "
                "pattern"
            )
        file_system = pyarrow.fs.SubTreeFileSystem(name, file_system)
    text = read_file(file_system, "model.json")
    metadata = json.loads(text)
    if "checksum" not in metadata and not allow_unverified:
        raise DsgdError(
            "the model has no checksums, as before release 0.4.0, so damage can go undetected; "
            "export the version again, or pass allow_unverified=True"
        )
    if "checksum" in metadata and metadata["checksum"] != compute_metadata_checksum(text):
        raise DsgdError("model.json does not match its checksum")
    if latest and latest["digest"] != metadata["digest"]:
        raise DsgdError(
            f"latest.json names the digest {latest['digest']}, but {latest['path']} holds another "
            "model"
        )
    users, items = (load_table(file_system, table, metadata) for table in TABLE_NAMES)
    return Factors(users, items, metadata["global_bias"], metadata)


def load_factors(directory: Location, *, allow_unverified: bool = False) -> Factors:
    """Load a model directory, local or on S3, or one shard of an export.

    The root of a publication to ROOT/{version} gives its newest version. A file that does not match
    its checksum raises DsgdError, and so does a model without checksums unless `allow_unverified`.
    """
    versioned = re.fullmatch(r"(.*)/([^/]*\{version\}[^/]*)/?", os.fspath(directory))
    root, name_pattern = versioned.groups() if versioned else (os.fspath(directory), None)
    file_system = open_directory(root)
    # PyArrow does not retry an incomplete reply of S3, which then looks like a damaged file.
    for _ in range(S3_RETRY_COUNT if os.fspath(directory).startswith("s3://") else 0):
        with contextlib.suppress(DsgdError, OSError, ValueError, KeyError, pa.ArrowException):
            return load_model(file_system, name_pattern, allow_unverified)
    return load_model(file_system, name_pattern, allow_unverified)
