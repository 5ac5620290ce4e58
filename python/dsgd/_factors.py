"""Loads a model directory (docs/formats.md) as NumPy arrays."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from dsgd._command import DsgdError
from dsgd._types import Id, Location


@dataclass(frozen=True)
class FactorTable:
    """The rows of all users or all items, in ascending id order."""

    ids: NDArray[Any]  # int64, uint64, or str objects.
    features: NDArray[np.float32]  # C-contiguous, with shape (len(ids), rank).
    biases: NDArray[np.float32]

    def get_index(self, row_id: Id) -> int:
        """Return the row of `row_id`, or raise KeyError. An id is its text, so 7 equals "7"."""
        try:
            key = np.array(str(row_id), self.ids.dtype)
        except (ValueError, OverflowError):
            raise KeyError(row_id) from None
        index = int(np.searchsorted(self.ids, key))
        if index == len(self.ids) or str(self.ids[index]) != str(row_id):
            raise KeyError(row_id)
        return index


@dataclass(frozen=True)
class Factors:
    """score = global_bias + user bias + item bias + dot(user features, item features)."""

    users: FactorTable
    items: FactorTable
    global_bias: float
    metadata: dict[str, Any]  # The content of model.json.


def read_part(path: Path, columns: list[str], digest: str) -> Any:
    """Return an Arrow table, after checking that the part belongs to the model `digest`."""
    with pq.ParquetFile(path) as file:
        if (file.metadata.metadata or {}).get(b"dsgd.digest") != digest.encode():
            raise DsgdError(f"{path} is not a part of the model with digest {digest}")
        return file.read(columns, use_threads=False)


def load_table(directory: Path, metadata: dict[str, Any]) -> FactorTable:
    """Read each part straight into its sorted rows, so that the features are held only once."""
    shard = metadata.get("shard", {"index": 0, "count": 1})
    stripes = range(shard["index"], metadata["dataset"]["grid_size"], shard["count"])
    paths = [directory / f"part-{stripe:05}.parquet" for stripe in stripes or [shard["index"]]]
    digest, rank = metadata["digest"], metadata["options"]["rank"]
    with ThreadPoolExecutor(pa.cpu_count()) as pool:
        id_tables = list(pool.map(lambda path: read_part(path, ["id"], digest), paths))
        ids = pa.concat_tables(id_tables)["id"]
        order = pc.sort_indices(ids).to_numpy()
        rows = np.empty(len(order), np.int64)
        rows[order] = np.arange(len(order))
        features = np.empty((len(rows), rank), np.float32)
        biases = np.empty(len(rows), np.float32)

        def load_part(path: Path, part_rows: NDArray[np.int64]) -> None:
            part = read_part(path, ["features", "bias"], digest)
            features[part_rows] = pc.list_flatten(part["features"]).to_numpy().reshape(-1, rank)
            biases[part_rows] = part["bias"].to_numpy()

        part_ends = np.cumsum([len(table) for table in id_tables])
        list(pool.map(load_part, paths, np.split(rows, part_ends[:-1])))
    return FactorTable(ids.to_numpy()[order], features, biases)


def load_factors(directory: Location) -> Factors:
    """Load a local model directory, or one shard of an export."""
    path = Path(directory)
    metadata = json.loads((path / "model.json").read_text(encoding="utf-8"))
    users = load_table(path / "users.parquet", metadata)
    items = load_table(path / "items.parquet", metadata)
    return Factors(users, items, metadata["global_bias"], metadata)
