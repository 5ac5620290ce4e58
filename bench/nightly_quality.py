#!/usr/bin/env python3
"""Compare the last of ten nightly warm starts with a cold start on the same rows.

Each split is a directory with train.parquet and test.parquet. Night 0 has about 90% of the training
rows, and each later night adds 1%: in time order if the rows have a timestamp, else at random. In
the latter case 3% of the items are new, with all their rows on or after a random night.
"""

from __future__ import annotations

import argparse
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from dsgd_cli import run_json
from numpy.typing import NDArray

NIGHT_COUNT = 10
NEW_ITEM_SHARE = 0.03
# The metric of all test rows, and that of the test rows of new items.
METRICS = {"ratings": ("rmse", "rmse"), "plays": ("ndcg_at_20", "recall_at_100")}


def assign_nights(rows: pd.DataFrame) -> NDArray[np.int64]:
    """Return the first night that has each row."""
    if "timestamp" in rows:
        percentiles = np.ceil(100 * rows.timestamp.rank(pct=True).to_numpy()).astype(np.int64)
        return np.asarray(percentiles - (100 - NIGHT_COUNT), np.int64).clip(min=0)
    random = np.random.default_rng(0)
    items, item_ids = pd.factorize(rows.item_id)
    is_new = random.random(len(item_ids)) < NEW_ITEM_SHARE
    first_nights = np.where(is_new, random.integers(1, NIGHT_COUNT + 1, len(item_ids)), 1)[items]
    is_late = is_new[items] | (random.random(len(rows)) < NIGHT_COUNT / 100 - NEW_ITEM_SHARE)
    return np.where(is_late, random.integers(first_nights, NIGHT_COUNT + 1), 0)


def measure_split(arguments: argparse.Namespace, split: Path, directory: Path) -> str:
    """Return the split's row of the table."""
    rows = pd.read_parquet(split / "train.parquet")
    nights = assign_nights(rows)
    inputs = directory / "input"
    inputs.mkdir()

    def train_model(name: str, *options: object) -> Any:
        return run_json(
            *(arguments.dsgd, "train", inputs, "--objective", arguments.objective, *options),
            *(
                "--threads",
                arguments.threads,
                "--progress",
                "none",
                "--output",
                directory / name,
                "--overwrite",
            ),
        )

    statuses = []
    for night in range(NIGHT_COUNT + 1):
        night_rows = rows.loc[nights == night, ["user_id", "item_id", "value"]]
        night_rows.to_parquet(inputs / f"{night}.parquet", index=False)
        warm_start = ("--warm-start", directory / "warm") if night > 0 else ()
        statuses.append(train_model("warm", *warm_start))
    cold = train_model("cold")

    test = pd.read_parquet(split / "test.parquet")
    test[~test.item_id.isin(rows.item_id[nights == 0])].to_parquet(directory / "new.parquet")
    cells = [split.name]
    for test_path, metric in zip(
        (split / "test.parquet", directory / "new.parquet"),
        METRICS[arguments.objective],
        strict=True,
    ):
        options: list[object] = ["--test", test_path, "--threads", arguments.threads]
        if arguments.objective == "plays":
            options += ["--train", inputs, "--top-k", 20, 100]
        warm_value, cold_value = (
            run_json(arguments.dsgd, "evaluate", directory / name, *options)[metric]
            for name in ("warm", "cold")
        )
        cells.append(f"{warm_value:.4f} / {cold_value:.4f}")
    epochs = np.mean([status["epochs_committed"] for status in statuses[1:]])
    seconds = np.median([status["seconds"]["train"] for status in statuses[1:]])
    cells.append(f"{epochs:.3g} / {cold['epochs_committed']}")
    cells.append(f"{seconds:.2f} / {cold['seconds']['train']:.2f}")
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("objective", choices=list(METRICS))
    parser.add_argument("splits", type=Path, nargs="+")
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    all_items, new_items = METRICS[arguments.objective]
    print(f"| Warm / cold | {all_items} | {new_items} of new items | Epochs | Training seconds |")
    print("|---|---|---|---|---|")
    for split in arguments.splits:
        with tempfile.TemporaryDirectory() as directory:
            print(measure_split(arguments, split, Path(directory)), flush=True)


if __name__ == "__main__":
    main()
