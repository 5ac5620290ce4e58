#!/usr/bin/env python3
"""Time dsgd and the tuned ALS of `implicit` to 0.99 times that ALS's NDCG, in alternation.

Each gets the fewest epochs or iterations that reach it on the test split. The time of ALS is that
of its iterations. dsgd has two: training with the initialization of its rows, and the whole job
from Parquet to the written model. compare_implicit.py records the settings of ALS, and
plays_quality.py describes split_directory. Set OPENBLAS_NUM_THREADS=1.
"""

from __future__ import annotations

import argparse
import json
from pathlib import Path
from typing import Any

from compare_implicit import train_als
from plays_quality import read_references, train_plays

QUALITY_RATIO = 0.99
MAX_EPOCHS = 20


def time_split(arguments: argparse.Namespace, name: str) -> dict[str, Any]:
    directory = arguments.split_directory / name
    reference = read_references()[name]
    target = QUALITY_RATIO * reference["ndcg"]
    settings = reference["a"], reference["regularization"]

    def train_dsgd(epoch_count: int) -> tuple[float, Any]:
        options = ("--epochs", epoch_count, "--threads", arguments.threads)
        return train_plays(arguments.dsgd, directory, *options)

    curve = train_als(directory, settings, range(1, reference["iterations"] + 1), arguments.threads)
    iteration_count = min(count for ndcg, count, _ in curve if ndcg >= target)
    epoch_count = next(n for n in range(2, MAX_EPOCHS + 1) if train_dsgd(n)[0] >= target)
    seconds: dict[str, list[float]] = {"implicit": [], "train": [], "total": []}
    for _ in range(arguments.repeats):
        result = train_als(directory, settings, [iteration_count], arguments.threads)[0]
        measured = {"implicit": result[2], **train_dsgd(epoch_count)[1]["seconds"]}
        for key, values in seconds.items():
            values.append(round(measured[key], 3))
    return {"name": name, "iterations": iteration_count, "epochs": epoch_count, **seconds}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("split_directory", type=Path)
    parser.add_argument("names", nargs="+")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for name in arguments.names:
        print(json.dumps(time_split(arguments, name)), flush=True)


if __name__ == "__main__":
    main()
