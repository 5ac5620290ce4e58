"""Reads splits and exported models, ranks items and tunes references, independently of dsgd."""

from __future__ import annotations

import functools
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
from numpy.typing import NDArray
from scipy.sparse import csr_array

Split = tuple[pd.DataFrame, pd.DataFrame]
Floats = NDArray[np.float32]

MAX_THREAD_COUNT = 8  # Each thread holds the scores of 128 users for all items.


def renumber_ids(split: Split) -> Split:
    """Replace each id by its index among the training ids, and drop test rows without one."""
    train, test = split
    for column in ("user_id", "item_id"):
        ids = pd.Index(np.unique(train[column]))
        train = train.assign(**{column: ids.get_indexer(train[column])})
        test = test.assign(**{column: ids.get_indexer(test[column])})
    return train, test[(test.user_id >= 0) & (test.item_id >= 0)]


def read_split(directory: Path) -> Split:
    return pd.read_parquet(directory / "train.parquet"), pd.read_parquet(directory / "test.parquet")


def read_rows(path: Path) -> tuple[Floats, Floats]:
    """Return the factors and the biases, by ascending id."""
    table = pq.read_table(path).sort_by("id")
    factors = table["features"].combine_chunks().flatten().to_numpy()
    return factors.reshape(len(table), -1), table["bias"].to_numpy()


class Ranker:
    """Ranks all items but the training items for a fixed sample of users. Ids are renumbered."""

    def __init__(self, split: Split, cutoff: int, max_user_count: int) -> None:
        shape = split[0].user_id.max() + 1, split[0].item_id.max() + 1
        self.train, self.test = (
            csr_array((np.ones(len(rows), bool), (rows.user_id, rows.item_id)), shape)
            for rows in split
        )
        users = np.random.default_rng(0).permutation(np.unique(split[1].user_id))
        self.sample = users[:max_user_count]
        self.discounts = 1 / np.log2(np.arange(2, cutoff + 2))

    def compute_ndcg(self, users: Floats, items: Floats) -> float:
        cutoff = len(self.discounts)

        def sum_ndcgs(batch: NDArray[np.int64]) -> float:
            scores = users[batch] @ items.T
            scores[self.train[batch].nonzero()] = -np.inf
            best = np.argpartition(scores, -cutoff, axis=1)[:, -cutoff:]
            order = np.argsort(-np.take_along_axis(scores, best, 1), axis=1)
            test = self.test[batch]
            is_hit = np.take_along_axis(test.toarray(), np.take_along_axis(best, order, 1), 1)
            ideal = self.discounts.cumsum()[np.diff(test.indptr).clip(max=cutoff) - 1]
            return float((is_hit @ self.discounts / ideal).sum())

        batches = np.array_split(self.sample, len(self.sample) // 128 + 1)
        with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), MAX_THREAD_COUNT)) as pool:
            return sum(pool.map(sum_ndcgs, batches)) / len(self.sample)

    def compute_popularity_ndcg(self) -> float:
        counts = self.train.sum(axis=0).astype(np.float32)[:, None]
        return self.compute_ndcg(np.ones((self.train.shape[0], 1), np.float32), counts)


def search_minimum(
    compute_loss: Callable[[float, float], float], x: float, y: float
) -> tuple[float, tuple[float, float]]:
    """Return a local minimum and its point, doubling or halving x and y at most 12 times."""
    compute_loss = functools.cache(compute_loss)
    for _ in range(12):
        neighbors = [(x, y), (2 * x, y), (x / 2, y), (x, 2 * y), (x, y / 2)]
        x, y = min(neighbors, key=lambda point: compute_loss(*point))
    return compute_loss(x, y), (x, y)
