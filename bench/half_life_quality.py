"""Measures NDCG@10 with --half-life on a temporal split (journal/design/half-life.md).

SPLIT is a directory with train.parquet and test.parquet, whose columns are user_id, item_id, value
and timestamp (Unix seconds). Each pair has one row.
"""

from __future__ import annotations

import argparse
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pandas as pd
from dsgd_cli import run_json

SECONDS_PER_DAY = 86_400
# A user is inactive if their newest training row is older than this.
INACTIVE_SECONDS = 30 * SECONDS_PER_DAY

Variant = tuple[str, pd.DataFrame, list[str]]


def list_inputs(rows: pd.DataFrame, days: float) -> Iterator[Variant]:
    """Yield the rows with and without outlying times, for dsgd to weigh."""
    options = ["--time-column=timestamp", f"--half-life={days}d"]
    yield "clean", rows, options
    nearby_time = rows.timestamp.max() + int(10 * days * SECONDS_PER_DAY)
    for label, time in {"in 2038": 2**31 - 1, "10 half-lives late": nearby_time}.items():
        for count in (1, len(rows) // 100):
            is_outlier = rows.index.isin(rows.sample(count, random_state=0).index)
            times = rows.timestamp.mask(is_outlier, time)
            yield f"{count} rows {label}", rows.assign(timestamp=times), options


def list_floors(rows: pd.DataFrame, days: float) -> Iterator[Variant]:
    """Yield the rows weighed by each candidate rule for old plays."""
    ages = (rows.timestamp.max() - rows.timestamp) / (days * SECONDS_PER_DAY)
    values = rows.value * 0.5**ages
    user_maxima = values.groupby(rows.user_id).transform("max")
    yield "no floor", rows.assign(value=values), []
    for exponent in (-20, -14, -10, -5, 0):
        scales = (2.0**exponent / user_maxima).clip(lower=1)
        yield f"user floor 2^{exponent}", rows.assign(value=values * scales), []
    for exponent in (-20, -10):
        yield f"pair floor 2^{exponent}", rows.assign(value=values.clip(lower=2.0**exponent)), []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("split", type=Path)
    parser.add_argument("--days", type=float, nargs="+", default=[30, 7, 1])
    parser.add_argument("--rank", type=int, default=64)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--floors", action="store_true", help="compare rules on the last tenth of train.parquet"
    )
    arguments = parser.parse_args()
    train = pd.read_parquet(arguments.split / "train.parquet")
    test = pd.read_parquet(arguments.split / "test.parquet")
    if arguments.floors:
        is_test = train.timestamp > train.timestamp.quantile(0.9)
        train, test = train[~is_test], train[is_test]
    newest_times = test.user_id.map(train.groupby("user_id").timestamp.max())
    tests = {"all": test, "inactive": test[newest_times < train.timestamp.max() - INACTIVE_SECONDS]}

    with tempfile.TemporaryDirectory() as directory:
        train_path, model_path = Path(directory, "train"), Path(directory, "model")
        for name, test_rows in tests.items():
            test_rows.to_parquet(Path(directory, name), index=False)
            print(f"{name}: {test_rows.user_id.nunique()} test users")

        def measure_variant(label: str, rows: pd.DataFrame, options: list[str]) -> None:
            rows.to_parquet(train_path, index=False)
            command = [
                "train",
                train_path,
                "--output",
                model_path,
                "--overwrite",
                "--objective=plays",
                *options,
            ]
            command += ["--rank", arguments.rank, "--seed", arguments.seed, "--progress=none"]
            run_json(arguments.dsgd, *command)
            for name in tests:
                inputs = ["--train", train_path, "--test", Path(directory, name)]
                metrics = run_json(arguments.dsgd, "evaluate", model_path, *inputs)
                label += f"  {name} {metrics['ndcg_at_10']:.4f}"
            print(label, flush=True)

        measure_variant("no half-life", train, [])
        list_variants = list_floors if arguments.floors else list_inputs
        for days in arguments.days:
            for label, rows, options in list_variants(train, days):
                measure_variant(f"{days:g}d, {label}", rows, options)


if __name__ == "__main__":
    main()
