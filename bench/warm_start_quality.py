#!/usr/bin/env python3
"""Print the test RMSE of warm starts from initial models that do not fit, as a Markdown table.

Each split is a directory with train.parquet and test.parquet of ratings.
"""

from __future__ import annotations

import argparse
import json
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pandas as pd
from dsgd_cli import run_json


def permute_ids(rows: pd.DataFrame, column: str, share: float) -> pd.DataFrame:
    """Return the rows with a share of the column's ids exchanged among each other."""
    indices, ids = pd.factorize(rows[column].to_numpy())
    selected = np.random.default_rng(0).permutation(len(ids))[: int(share * len(ids))]
    ids[selected] = ids[np.roll(selected, 1)]
    return rows.assign(**{column: ids[indices]})


def list_initial_jobs(rows: pd.DataFrame) -> Iterator[tuple[str, pd.DataFrame, list[str]]]:
    """Yield the name, the rows and the options of each initial model."""
    yield "The same rows", rows, []
    for share in (0.01, 0.2, 0.5, 0.9):
        yield f"{share:.0%} sample", rows.sample(frac=share, random_state=0), []
    for column, share in (("user_id", 1), ("item_id", 0.3), ("item_id", 0.1)):
        yield f"{share:.0%} of {column} permuted", permute_ids(rows, column, share), []
    for options in ("--epochs 1", "--epochs 2", "--learning-rate 0.2", "--regularization 1.5"):
        yield f"`{options}`", rows, options.split()


def measure_split(dsgd: Path, split: Path, directory: Path) -> None:
    model = directory / "model"
    output = ("--output", model, "--overwrite", "--progress", "none")

    def print_result(name: str, *options: object) -> None:
        inputs = (split / "train.parquet", "--validation", split / "test.parquet")
        status = run_json(dsgd, "train", *inputs, *output, *options)
        share = json.loads((model / "model.json").read_text())["warm_start_share"]
        cells = f"{status['validation']['rmse']:.4f} | {share:.2f} | {status['epochs_committed']}"
        print(f"| {split.name} | {name} | {cells} |", flush=True)

    print_result("None")
    for name, rows, options in list_initial_jobs(pd.read_parquet(split / "train.parquet")):
        rows.to_parquet(directory / "initial.parquet", index=False)
        run_json(dsgd, "train", directory / "initial.parquet", *output, *options)
        print_result(name, "--warm-start", model)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("splits", type=Path, nargs="+")
    arguments = parser.parse_args()
    print("| Data | Initial model | RMSE | Share | Epochs |\n|---|---|---|---|---|")
    for split in arguments.splits:
        with tempfile.TemporaryDirectory() as directory:
            measure_split(arguments.dsgd, split, Path(directory))


if __name__ == "__main__":
    main()
