#!/usr/bin/env python3
"""Compare `dsgd train` under default options with tuned references, on data of many shapes.

Ratings are judged by test RMSE against serial SGD, and plays by NDCG@10 against implicit ALS. The
references are tuned on the test split, which favors them. quality_references.json has their
results; --reference-trainer computes the missing ones.
"""

from __future__ import annotations

import argparse
import functools
import json
import math
import multiprocessing
import os
import re
import subprocess
import tempfile
import zlib
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
from dsgd_cli import run_json
from numpy.typing import NDArray
from quality_datasets import DATASETS, Dataset, Split
from scipy.sparse import csr_array

Floats = NDArray[np.float32]
REFERENCE_RANK = 128
MAX_RANKED_USERS = 20_000
MAX_RANKED_PAIRS = 150_000_000


def load_split(name: str, dataset: Dataset, dsgd: Path, directory: Path) -> Split:
    """Return the split with dense ids and no unknown id in the test rows, cached in directory."""
    paths = directory / "train.parquet", directory / "test.parquet"
    if not paths[1].exists():
        directory.mkdir(parents=True, exist_ok=True)
        random = np.random.default_rng(zlib.crc32(name.encode()))
        train, test = dataset.create_split(random, dsgd, directory / "generated")
        for column in ("user_id", "item_id"):
            ids = pd.Index(np.unique(train[column]))
            train = train.assign(**{column: ids.get_indexer(train[column])})
            test = test.assign(**{column: ids.get_indexer(test[column])})
        train.to_parquet(paths[0], index=False)
        test[(test.user_id >= 0) & (test.item_id >= 0)].to_parquet(paths[1], index=False)
    return pd.read_parquet(paths[0]), pd.read_parquet(paths[1])


def read_rows(path: Path) -> tuple[Floats, Floats]:
    table = pq.read_table(path).sort_by("id")
    factors = table["features"].combine_chunks().flatten().to_numpy()
    return factors.reshape(len(table), -1), table["bias"].to_numpy()


def compute_ndcg(split: Split, users: Floats, items: Floats) -> float:
    """Return NDCG@10 over all items but the training items, for a fixed sample of users."""
    train, test = (
        csr_array(
            (np.ones(len(rows), bool), (rows.user_id, rows.item_id)), (len(users), len(items))
        )
        for rows in split
    )
    sample = np.random.default_rng(0).permutation(np.unique(split[1].user_id))
    sample = sample[: min(MAX_RANKED_USERS, MAX_RANKED_PAIRS // len(items))]
    discounts = 1 / np.log2(np.arange(2, 12))
    total = 0.0
    for batch in np.array_split(sample, len(sample) // 256 + 1):
        scores = users[batch] @ items.T
        scores[train[batch].nonzero()] = -np.inf
        is_relevant = test[batch].toarray()
        ideal = discounts.cumsum()[is_relevant.sum(axis=1).clip(max=10) - 1]
        for discount in discounts:
            best = np.arange(len(batch)), scores.argmax(axis=1)
            total += discount * (is_relevant[best] / ideal).sum()
            scores[best] = -np.inf
    return total / len(sample)


def evaluate_model(objective: str, split: Split, directory: Path) -> float:
    users, user_biases = read_rows(directory / "users.parquet")
    items, item_biases = read_rows(directory / "items.parquet")
    if objective == "plays":
        return compute_ndcg(split, users, items)
    test = split[1]
    scores = np.einsum("ij,ij->i", users[test.user_id], items[test.item_id], dtype=np.float64)
    scores += user_biases[test.user_id] + item_biases[test.item_id]
    scores += json.loads((directory / "model.json").read_text())["global_bias"]
    return math.sqrt(np.mean((scores - test.value) ** 2))


def search_minimum(compute_loss: Callable[[float, float], float], x: float, y: float) -> float:
    """Return a local minimum of compute_loss, doubling or halving x and y at most 12 times."""
    compute_loss = functools.cache(compute_loss)
    for _ in range(12):
        neighbors = [(x, y), (2 * x, y), (x / 2, y), (x, 2 * y), (x, y / 2)]
        x, y = min(neighbors, key=lambda point: compute_loss(*point))
    return compute_loss(x, y)


def tune_reference(objective: str, split: Split, trainer: Path, directory: Path) -> float:
    def write_rows(name: str, rows: pd.DataFrame, values: pd.Series) -> Path:
        np.rec.fromarrays([rows.user_id, rows.item_id, values], "u4,u4,f4").tofile(directory / name)
        return directory / name

    def run_trainer(*arguments: object) -> bytes:
        return subprocess.check_output([trainer, *map(str, arguments)])

    train, test = split
    if objective == "ratings":
        mean, deviation = train.value.mean(), float(train.value.std())
        paths = [
            write_rows(name, rows, (rows.value - mean) / deviation)
            for name, rows in (("train", train), ("test", test))
        ]
        rmse = search_minimum(lambda *point: float(run_trainer("sgd", *paths, *point)), 0.01, 0.05)
        return rmse * deviation
    path = write_rows("train", train, np.log1p(train.value) / np.log1p(train.value).mean())

    def compute_loss(alpha: float, penalty_per_alpha: float) -> float:
        output = run_trainer("als", path, alpha, alpha * penalty_per_alpha)
        rows = np.frombuffer(output, np.float32).reshape(-1, REFERENCE_RANK)
        return -compute_ndcg(split, *np.split(rows, [train.user_id.max() + 1]))

    return -search_minimum(compute_loss, 4, math.sqrt(len(train)) / 20)


def measure_dataset(
    arguments: argparse.Namespace, job: tuple[str, Dataset, float | None]
) -> tuple[str, float | None, str]:
    """Return the data set's name, its reference and its line of the report."""
    name, dataset, reference = job
    split = load_split(name, dataset, arguments.dsgd, arguments.cache / name)
    with tempfile.TemporaryDirectory() as temporary:
        directory = Path(temporary)
        if reference is None and arguments.reference_trainer:
            trainer = arguments.reference_trainer
            reference = round(tune_reference(dataset.objective, split, trainer, directory), 5)
        status = run_json(
            *(arguments.dsgd, "train", arguments.cache / name / "train.parquet", "--threads", 1),
            *("--objective", dataset.objective, "--output", directory / "model"),
            *("--progress", "none", *arguments.train_options.split()),
        )
        metric = evaluate_model(dataset.objective, split, directory / "model")
    line = f"{name:26}{status['epochs_committed']:3} epochs  "
    line += f"{'NDCG' if dataset.objective == 'plays' else 'RMSE'} {metric:8.4f}"
    if reference is not None:
        line += f"  reference {reference:8.4f} {100 * (metric / reference - 1):+6.1f}%"
    if dataset.objective == "plays":
        counts = np.bincount(split[0].item_id).astype(np.float32)[:, None]
        ones = np.ones((split[0].user_id.max() + 1, 1), np.float32)
        line += f"  popularity {compute_ndcg(split, ones, counts):.4f}"
    return name, reference, line


def compare_datasets(datasets: dict[str, Dataset], references_path: Path, cache: Path) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=os.path.abspath)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--filter", default="", help="a regular expression for data set names")
    parser.add_argument("--cache", type=Path, default=cache, help="directory of the data sets")
    parser.add_argument("--reference-trainer", type=os.path.abspath, help="its executable")
    parser.add_argument("--train-options", default="", help="for `dsgd train`")
    arguments = parser.parse_args()
    references = json.loads(references_path.read_text())
    jobs = [
        (name, dataset, references.get(name))
        for name, dataset in datasets.items()
        if re.search(arguments.filter, name)
    ]
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with multiprocessing.get_context("spawn").Pool(arguments.jobs) as pool:
        for name, reference, line in pool.imap(functools.partial(measure_dataset, arguments), jobs):
            print(line, flush=True)
            if reference != references.get(name):
                references[name] = reference
                references_path.write_text(json.dumps(references, indent=2) + "\n")


if __name__ == "__main__":
    compare_datasets(
        DATASETS, Path(__file__).with_name("quality_references.json"), Path("build/quality")
    )
