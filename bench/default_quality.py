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
from pathlib import Path

import numpy as np
import pandas as pd
from dsgd_cli import run_json
from quality_datasets import DATASETS, Dataset
from split_metrics import Ranker, Split, read_rows, read_split, renumber_ids, search_minimum

REFERENCE_RANK = 128
MAX_RANKED_USERS = 20_000
MAX_RANKED_PAIRS = 150_000_000


def load_split(name: str, dataset: Dataset, dsgd: Path, directory: Path) -> Split:
    """Return the split with dense ids and no unknown id in the test rows, cached in directory."""
    paths = directory / "train.parquet", directory / "test.parquet"
    if not paths[1].exists():
        directory.mkdir(parents=True, exist_ok=True)
        random = np.random.default_rng(zlib.crc32(name.encode()))
        split = renumber_ids(dataset.create_split(random, dsgd, directory / "generated"))
        for rows, path in zip(split, paths, strict=True):
            rows.to_parquet(path, index=False)
    return read_split(directory)


def create_ranker(split: Split) -> Ranker:
    item_count = split[0].item_id.max() + 1
    return Ranker(split, 10, min(MAX_RANKED_USERS, MAX_RANKED_PAIRS // item_count))


def evaluate_model(objective: str, split: Split, directory: Path) -> float:
    users, user_biases = read_rows(directory / "users.parquet")
    items, item_biases = read_rows(directory / "items.parquet")
    if objective == "plays":
        return create_ranker(split).compute_ndcg(users, items)
    test = split[1]
    scores = np.einsum("ij,ij->i", users[test.user_id], items[test.item_id], dtype=np.float64)
    scores += user_biases[test.user_id] + item_biases[test.item_id]
    scores += json.loads((directory / "model.json").read_text())["global_bias"]
    return math.sqrt(np.mean((scores - test.value) ** 2))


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
        rmse = search_minimum(lambda *point: float(run_trainer("sgd", *paths, *point)), 0.01, 0.05)[
            0
        ]
        return rmse * deviation
    path = write_rows("train", train, np.log1p(train.value) / np.log1p(train.value).mean())

    def compute_loss(alpha: float, penalty_per_alpha: float) -> float:
        output = run_trainer("als", path, alpha, alpha * penalty_per_alpha)
        rows = np.frombuffer(output, np.float32).reshape(-1, REFERENCE_RANK)
        return -create_ranker(split).compute_ndcg(*np.split(rows, [train.user_id.max() + 1]))

    return -search_minimum(compute_loss, 4, math.sqrt(len(train)) / 20)[0]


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
        line += f"  popularity {create_ranker(split).compute_popularity_ndcg():.4f}"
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
