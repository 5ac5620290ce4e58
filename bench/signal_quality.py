"""Measures what --with-ratings gains on goodbooks-10k, and --half-life on ratings split by time.

    python bench/signal_quality.py DSGD with-ratings GOODBOOKS   # to_read.csv and ratings.csv
    python bench/signal_quality.py DSGD half-life SPLIT          # train.parquet has a timestamp

--tuning replaces the test rows by a part of the training rows.
"""

from __future__ import annotations

import argparse
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from dsgd_cli import run_json
from split_metrics import Split, read_split


def split_randomly(rows: pd.DataFrame, seed: int) -> Split:
    is_test = np.random.default_rng(seed).random(len(rows)) < 0.2
    return rows[~is_test], rows[is_test]


def write_rows(rows: pd.DataFrame, path: Path) -> Path:
    rows.to_parquet(path, index=False)
    return path


def measure_with_ratings(arguments: argparse.Namespace, directory: Path) -> None:
    """Every ranking leaves out all marked and rated books."""
    splits = [
        split_randomly(pd.read_csv(arguments.data / name), 0)
        for name in ("to_read.csv", "ratings.csv")
    ]
    if arguments.tuning:
        splits = [split_randomly(train, 1) for train, _ in splits]
    (marks, test_marks), (ratings, test_ratings) = splits
    known = write_rows(pd.concat([marks.assign(rating=1), ratings]), directory / "known")
    tests = [
        write_rows(test_marks, directory / "marked"),
        write_rows(test_ratings[test_ratings.rating > 3], directory / "liked"),
        write_rows(test_ratings[test_ratings.rating < 3], directory / "disliked"),
    ]
    likes = ["--with-ratings", write_rows(ratings[ratings.rating > 3], directory / "likes")]
    stars = ["--with-ratings", write_rows(ratings, directory / "stars")]
    marked = [write_rows(marks, directory / "marks")]
    all_pairs = [known, "--value-column=none"]
    model = directory / "model"
    training = ["train", "--output", model, "--overwrite", "--objective=plays", "--progress=none"]
    variants: dict[str, list[object]] = {
        "marks": [*marked],
        "marks + likes": [*marked, *likes, "--neutral-rating=3"],
        "marks + ratings": [*marked, *stars, "--neutral-rating=3"],
        "all pairs": all_pairs,
        "all pairs + likes": [*all_pairs, *likes, "--neutral-rating=3"],
        "all pairs + ratings": [*all_pairs, *stars, "--neutral-rating=3"],
    }
    for name, options in variants.items():
        run_json(arguments.dsgd, *training, "--rank", arguments.rank, *options)
        print(f"{name:24} NDCG@20", end="")
        for test in tests:
            metrics = run_json(arguments.dsgd, "evaluate", model, "--train", known, "--test", test)
            print(f"  {test.name} {metrics['ndcg_at_20']:.4f}", end="")
        print(flush=True)


def measure_half_life(arguments: argparse.Namespace, directory: Path) -> None:
    train, test = read_split(arguments.data)
    if arguments.tuning:
        is_test = train.timestamp > train.timestamp.quantile(0.9)
        train, test = train[~is_test], train[is_test]
    early_test = test[test.timestamp < test.timestamp.min() + 30 * 86_400]
    tests = [write_rows(test, directory / "all"), write_rows(early_test, directory / "30-days")]
    model = directory / "model"
    training = ["train", write_rows(train, directory / "train"), "--output", model, "--overwrite"]
    training += ["--time-column=timestamp", "--progress=none", "--rank", arguments.rank]
    for half_life in arguments.half_lives:
        options = [] if half_life == "none" else ["--half-life", half_life]
        seconds = run_json(arguments.dsgd, *training, *options)["seconds"]
        print(f"{half_life:6} RMSE", end="")
        for path in tests:
            metrics = run_json(arguments.dsgd, "evaluate", model, "--test", path)
            print(f"  {path.name} {metrics['rmse']:.4f}", end="")
        print(f"  ingest {seconds['ingest']:.2f} s  train {seconds['train']:.2f} s", flush=True)


def main() -> None:
    measurements = {"with-ratings": measure_with_ratings, "half-life": measure_half_life}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("data", type=Path)
    parser.add_argument("--rank", type=int, default=64)
    parser.add_argument("--half-lives", nargs="+", default=["none", "1460d", "365d", "90d", "30d"])
    parser.add_argument("--tuning", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measurements[arguments.measurement](arguments, Path(directory))


if __name__ == "__main__":
    main()
