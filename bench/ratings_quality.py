#!/usr/bin/env python3
"""Compare the default test RMSE with the best of a sweep, and with tuned LIBMF.

Each split is a directory with train.parquet and test.parquet. Test rows with an unknown id are left
out. The sweep and LIBMF are tuned on the test rows, which favors them.
"""

from __future__ import annotations

import argparse
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from dsgd_cli import run_json
from split_metrics import read_split, renumber_ids, search_minimum

REGULARIZATIONS = (0.8, 0.9, 1, 1.1, 1.25)
LIBMF_ITERATIONS = 60


def tune_libmf(arguments: argparse.Namespace, split: Path, directory: Path) -> float:
    """Return the RMSE of the best penalty, learning rate and iteration."""
    paths = directory / "train.txt", directory / "test.txt"
    for path, rows in zip(paths, renumber_ids(read_split(split)), strict=True):
        rows[["user_id", "item_id", "value"]].to_csv(path, sep=" ", header=False, index=False)

    # The search doubles its arguments, which is too coarse a step for the penalty.
    def compute_rmse(penalty_factor: float, rate: float) -> float:
        command = [arguments.libmf, "-k", arguments.rank, "-s", arguments.threads, "-r", rate]
        command += ["-l2", 0.08 * penalty_factor**0.5, "-t", LIBMF_ITERATIONS, "-p", paths[1]]
        output = subprocess.check_output([*map(str, command), paths[0], directory / "model.txt"])
        return min(float(line.split()[2]) for line in output.splitlines()[1:])

    return search_minimum(compute_rmse, 1, 0.05)[0]


def measure_split(arguments: argparse.Namespace, split: Path, directory: Path) -> str:
    """Return the split's row of the table."""

    def train_model(*options: object) -> Any:
        shutil.rmtree(directory / "model", ignore_errors=True)
        return run_json(
            *(arguments.dsgd, "train", split / "train.parquet", "--rank", arguments.rank, *options),
            *("--validation", split / "test.parquet", "--threads", arguments.threads),
            *("--progress", "none", "--output", directory / "model"),
        )

    default = train_model()
    epochs, dataset = default["epochs_committed"], default["dataset"]
    cells = [split.name, "{training_count:,}, {user_count:,} x {item_count:,}".format(**dataset)]
    cells.append(f"{default['validation']['rmse']:.4f} ({epochs})")
    if arguments.sweep:
        sweep = {
            (factor, penalty): train_model("--epochs", factor * epochs, "--regularization", penalty)
            for factor in (1, 2, 4)
            for penalty in REGULARIZATIONS
        }
        cells.append(f"{train_model('--epochs', 8 * epochs)['validation']['rmse']:.4f}")
        cells.append(f"{min(status['validation']['rmse'] for status in sweep.values()):.4f}")
    if arguments.libmf:
        cells.append(f"{tune_libmf(arguments, split, directory):.4f}")
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("splits", type=Path, nargs="+")
    parser.add_argument("--sweep", action="store_true", help="vary the epochs and regularization")
    parser.add_argument("--libmf", type=Path, help="its mf-train program")
    parser.add_argument("--rank", type=int, default=128)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    titles = ["Data", "Ratings, users x items", "Default (epochs)"]
    titles += ["8 times the epochs", "Best of the sweep"] if arguments.sweep else []
    titles += ["Tuned LIBMF"] if arguments.libmf else []
    print(f"| {' | '.join(titles)} |\n{'|---' * len(titles)}|")
    for split in arguments.splits:
        with tempfile.TemporaryDirectory() as directory:
            print(measure_split(arguments, split, Path(directory)), flush=True)


if __name__ == "__main__":
    main()
