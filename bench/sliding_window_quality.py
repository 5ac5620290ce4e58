#!/usr/bin/env python3
"""Compare the last of ten warm starts on a sliding window of plays with a cold start.

log_directory has one subdirectory of Parquet files per day, with the columns user_id and item_id,
for at least 19 days. Each night trains on 8 days, and the last one is tested on the next day. New
items are those that the first night lacked.
"""

from __future__ import annotations

import argparse
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from dsgd_cli import run_json

NIGHT_COUNT = 10
WINDOW_DAYS = 8


def compute_median_cosine(left: Path, right: Path) -> float:
    """Return the median over the common items of two models."""
    items = pd.read_parquet(left / "items.parquet").merge(
        pd.read_parquet(right / "items.parquet"), on="id"
    )
    rows = np.stack([np.stack(list(items[name])) for name in ("features_x", "features_y")])
    norms = np.linalg.norm(rows, axis=2).prod(axis=0)
    return float(np.median(rows.prod(axis=0).sum(axis=1)[norms > 0] / norms[norms > 0]))


def measure_nights(dsgd: Path, days: list[Path], options: list[str], directory: Path) -> None:
    window = directory / "window.parquet"

    def train_model(name: object, *warm_start: object) -> None:
        run_json(
            dsgd,
            *("train", window, "--objective", "plays", "--progress", "none", *options),
            *("--output", directory / str(name), "--overwrite", *warm_start),
        )

    for night in range(NIGHT_COUNT + 1):
        rows = pd.concat(pd.read_parquet(day) for day in days[night : night + WINDOW_DAYS])
        rows.to_parquet(window, index=False)
        if night == 0:
            first_items = rows.item_id.unique()
            train_model(0)
        else:
            train_model(night % 2, "--warm-start", directory / str(1 - night % 2))
    train_model("cold")

    test = pd.read_parquet(days[NIGHT_COUNT + WINDOW_DAYS])
    new_items_test = test[~test.item_id.isin(first_items)]
    for label, metric, rows in (
        ("all", "ndcg_at_10", test),
        ("new", "recall_at_100", new_items_test),
    ):
        rows.to_parquet(directory / "test.parquet", index=False)
        inputs = ("--train", window, "--test", directory / "test.parquet", "--top-k", 10, 100)
        warm, cold = (
            run_json(dsgd, "evaluate", directory / str(name), *inputs)[metric]
            for name in (NIGHT_COUNT % 2, "cold")
        )
        print(f"{metric} of {label} items: warm {warm:.4f}, cold {cold:.4f}")
    cosine = compute_median_cosine(directory / "0", directory / "1")
    print(f"median cosine of an item in the last two nights: {cosine:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--train-options", default="", help="for `dsgd train`")
    arguments = parser.parse_args()
    days = sorted(arguments.log_directory.iterdir())
    with tempfile.TemporaryDirectory() as directory:
        measure_nights(arguments.dsgd, days, arguments.train_options.split(), Path(directory))


if __name__ == "__main__":
    main()
