#!/usr/bin/env python3
"""Count the rows per epoch that two rejected designs would send (journal/measurements/scale.md).

One places users with similar taste on one segment, by clustering the factors of an earlier model.
The other sends each block's changed user rows to two standbys, which then need no item rows.
Relays are left out of all counts.
"""

from __future__ import annotations

import argparse
import json
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pandas as pd
import pyarrow.compute as pc
import pyarrow.parquet as pq

Indices = npt.NDArray[np.int64]

CLUSTER_COUNT = 32
ITERATION_COUNT = 15
REPLICA_COUNT = 3


def cluster_users(model: Path, user_ids: pd.Index[int], random: np.random.Generator) -> Indices:
    """Return each user's cluster under spherical k-means."""
    table = pq.read_table(model / "users.parquet")
    factors = pc.list_flatten(table["features"]).to_numpy().reshape(len(table), -1)
    factors = factors[pd.Index(table["id"].to_numpy()).get_indexer(user_ids)]
    factors = factors - factors.mean(axis=0)
    factors /= np.linalg.norm(factors, axis=1, keepdims=True)
    centers = factors[random.choice(len(factors), CLUSTER_COUNT, replace=False)]
    for _ in range(ITERATION_COUNT):
        clusters: Indices = np.argmax(factors @ centers.T, axis=1)
        centers = np.eye(CLUSTER_COUNT, dtype=np.float32)[clusters].T @ factors
        centers /= np.linalg.norm(centers, axis=1, keepdims=True) + 1e-9
    return clusters


def cut_segments(order: Indices, rating_counts: Indices, segment_count: int) -> Indices:
    """Cut the users, in `order`, into segments with equal numbers of ratings."""
    segments = np.empty_like(order)
    ends = np.cumsum(rating_counts[order])
    segments[order] = (ends - 1) * segment_count // ends[-1]
    return segments


def count_item_rows(items: Indices, segments: Indices, replica_count: int) -> int:
    """Return the item rows that all hosts receive. A host holds consecutive segments."""
    visits = np.zeros((items.max() + 1, segments.max() + 1), dtype=bool)
    visits[items, segments] = True
    shifted = [np.roll(visits, shift, axis=1) for shift in range(replica_count)]
    return int(np.logical_or.reduce(shifted).sum())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ratings", type=Path, help="the train directory of `dsgd generate`")
    parser.add_argument("model", type=Path, help="trained on those ratings")
    parser.add_argument("--workers", type=int, nargs="+", default=[8, 64, 500])
    arguments = parser.parse_args()
    random = np.random.default_rng(0)
    table = pd.read_parquet(arguments.ratings)
    users, user_ids = pd.factorize(table["user_id"])
    items, item_ids = pd.factorize(table["item_id"])
    rating_counts = np.bincount(users)
    orders = {
        "random": random.permutation(len(user_ids)),
        "taste": np.argsort(cluster_users(arguments.model, user_ids, random), kind="stable"),
    }
    default_grid_size = json.loads((arguments.model / "model.json").read_text())["options"][
        "grid_size"
    ]
    for worker_count in arguments.workers:
        counts = {}
        for name, order in orders.items():
            segments = cut_segments(order, rating_counts, worker_count)[users]
            for replica_count in (1, REPLICA_COUNT):
                counts[f"{name}_{replica_count}"] = count_item_rows(items, segments, replica_count)
        grid_size = max(default_grid_size, worker_count)
        columns = random.integers(grid_size, size=len(item_ids))[items]
        changed_count = len(np.unique(users * grid_size + columns))
        counts["shipping"] = counts["random_1"] + (REPLICA_COUNT - 1) * changed_count
        print(json.dumps({"workers": worker_count, **counts}))


if __name__ == "__main__":
    main()
