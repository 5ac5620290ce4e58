#!/usr/bin/env python3
"""Print the held-out quality of `dsgd train` on plays, as a Markdown table.

split_directory holds NAME/train.parquet and NAME/test.parquet, with the columns user_id, item_id
and value. Each cell has NDCG@20 over all items but the training items, for up to 20,000 users; its
ratio to tuned ALS; the epochs; and the seconds of training. plays_references.json has the results
of ALS, which compare_implicit.py computes.
"""

from __future__ import annotations

import argparse
import functools
import json
import os
import re
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from dsgd_cli import run_json
from split_metrics import Ranker, Split, read_rows, read_split, renumber_ids

REFERENCES_PATH = Path(__file__).with_name("plays_references.json")
MAX_RANKED_USERS = 20_000
DEFAULT_ROWS = [
    "",
    "--epochs 6",
    "--epochs 6 --grid-size 2048 --item-precision compact",
    "--epochs 48",
]


def read_references() -> dict[str, dict[str, Any]]:
    return dict(json.loads(REFERENCES_PATH.read_text()))


def create_ranker(name: str, split: Split) -> Ranker:
    return Ranker(split, read_references().get(name, {}).get("cutoff", 20), MAX_RANKED_USERS)


@functools.cache
def load_ranker(directory: Path) -> Ranker:
    return create_ranker(directory.name, renumber_ids(read_split(directory)))


def train_plays(dsgd: Path, directory: Path, *options: object) -> tuple[float, Any]:
    """Train on the split in `directory`. Return the NDCG of the model and the job's status."""
    with tempfile.TemporaryDirectory() as temporary:
        model = Path(temporary) / "model"
        status = run_json(
            *(dsgd, "train", directory / "train.parquet", "--objective", "plays"),
            *("--output", model, "--progress", "none", *options),
        )
        users, items = (read_rows(model / f"{side}.parquet")[0] for side in ("users", "items"))
    return load_ranker(directory).compute_ndcg(users, items), status


def measure_cell(arguments: argparse.Namespace, options: str, name: str) -> str:
    reference = read_references().get(name)
    ndcgs, seconds = [], []
    for seed in range(arguments.seeds):
        seed_ndcg, status = train_plays(
            *(arguments.dsgd, arguments.split_directory / name),
            *("--threads", arguments.threads, "--seed", seed, *options.split()),
        )
        ndcgs.append(seed_ndcg)
        seconds.append(status["seconds"]["train"])
    ndcg = np.mean(ndcgs)
    ratio = f" {ndcg / reference['ndcg']:.3f}x" if reference else ""
    return f"{ndcg:.4f}{ratio} ({status['epochs_committed']}, {np.median(seconds):.2f} s)"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=os.path.abspath)
    parser.add_argument("split_directory", type=Path)
    parser.add_argument("--filter", default="", help="a regular expression for the names")
    parser.add_argument(
        "--row", action="append", metavar="OPTIONS", help="options of `dsgd train`; repeatable"
    )
    parser.add_argument("--seeds", type=int, default=1, help="runs to average")
    parser.add_argument("--threads", type=int, default=8, help="of each run")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    arguments = parser.parse_args()
    paths = sorted(arguments.split_directory.glob("*/train.parquet"))
    names = [path.parent.name for path in paths if re.search(arguments.filter, path.parent.name)]
    print("| Options |", " | ".join(names), "|")
    print("|---" * (len(names) + 1) + "|")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for options in arguments.row or DEFAULT_ROWS:
            cells = pool.map(functools.partial(measure_cell, arguments, options), names)
            print(f"| {options.strip() or 'Defaults'} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
