#!/usr/bin/env python3
"""Compare a local dsgd cluster with Spark ALS on the same cores, Parquet files and rank.

Untimed runs first find a quality that both programs reach, and the fewest epochs or iterations
that each needs for it. Timed runs then alternate between the programs, from the input files to
factors saved as Parquet, and the same code evaluates every saved model. Spark needs an environment
of its own:

    micromamba create -p ../spark -c conda-forge pyspark openjdk=17 openblas
    bench/compare_spark.py ../spark/bin/python --directory ../spark-data
"""

from __future__ import annotations

import argparse
import bisect
import functools
import json
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow.compute as pc
import pyarrow.parquet as pq
import scipy.sparse
from dsgd_cli import run_json, start_cluster

# The target is this fraction worse than the best result of the less accurate program, since the
# remainder can take a program any number of epochs.
TARGET_MARGINS = {"ratings": 0.005, "plays": 0.01}
RANKED_USER_COUNT = 10_000
RANKING_CUTOFF = 10


@dataclass
class Measurement:
    seconds: float
    quality: float  # RMSE for ratings, NDCG@10 for plays.
    commit_seconds: float | None = None  # The part of `seconds` before dsgd's export.


class Factors:
    def __init__(self, path: Path) -> None:
        table = pq.read_table(path).sort_by("id")
        self.ids = pd.Index(table["id"].to_numpy())
        self.features = pc.list_flatten(table["features"]).to_numpy().reshape(len(table), -1)
        self.biases = table["bias"].to_numpy()


def read_matrix(path: Path, users: Factors, items: Factors) -> scipy.sparse.coo_array:
    """Return the rows whose ids the model has. Both programs' models have the same ids."""
    rows = pd.read_parquet(path)
    indices = np.stack([users.ids.get_indexer(rows.user_id), items.ids.get_indexer(rows.item_id)])
    is_known = (indices >= 0).all(axis=0)
    shape = (len(users.ids), len(items.ids))
    return scipy.sparse.coo_array((rows.value[is_known], tuple(indices[:, is_known])), shape)


def compute_rmse(model: Path, data: Path) -> float:
    users, items = Factors(model / "users.parquet"), Factors(model / "items.parquet")
    test = read_matrix(data / "test", users, items)
    scores = np.einsum("ij,ij->i", users.features[test.row], items.features[test.col])
    scores += json.loads((model / "model.json").read_text())["global_bias"]
    errors = scores + users.biases[test.row] + items.biases[test.col] - test.data
    return float(np.sqrt(np.mean(np.square(errors, dtype=np.float64))))


def compute_ndcg(model: Path, data: Path) -> float:
    """Rank all items except the training items, for a fixed sample of users."""
    users, items = Factors(model / "users.parquet"), Factors(model / "items.parquet")
    train, test = (read_matrix(data / name, users, items).tocsr() for name in ("train", "test"))
    candidates = np.flatnonzero(np.diff(test.indptr))
    sample = np.random.default_rng(0).permutation(candidates)[:RANKED_USER_COUNT]
    discounts = 1 / np.log2(np.arange(RANKING_CUTOFF) + 2)
    gains = []
    for batch in np.array_split(sample, len(sample) // 500 + 1):
        scores = users.features[batch] @ items.features.T + items.biases
        scores[train[batch].nonzero()] = -np.inf
        for user, user_scores in zip(batch, scores, strict=True):
            best = np.argpartition(-user_scores, RANKING_CUTOFF)[:RANKING_CUTOFF]
            relevant = test.indices[test.indptr[user] : test.indptr[user + 1]]
            is_hit = np.isin(best[np.argsort(-user_scores[best])], relevant)
            gains.append(discounts[is_hit].sum() / discounts[: len(relevant)].sum())
    return float(np.mean(gains))


class Comparison:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.is_plays = arguments.objective == "plays"
        self.data = arguments.directory / f"{arguments.objective}-{arguments.ratings}"
        self.job = [self.data / "train", "--objective", arguments.objective]
        self.job += ["--rank", arguments.rank]
        if not self.data.exists():
            options = ["--ratings", arguments.ratings, "--kind", arguments.objective]
            run_json(arguments.dsgd, "generate", *options, "--output", self.data)

    def run_spark(self, model: Path, iteration_count: int) -> tuple[float, None]:
        command = [
            *(self.arguments.spark_python, Path(__file__).with_name("spark_als.py"), *self.job),
            *("--iterations", iteration_count, "--output", model),
            *self.arguments.spark_options.split(),
        ]
        return float(subprocess.check_output([str(argument) for argument in command])), None

    def run_dsgd(self, model: Path, epoch_count: int) -> tuple[float, float]:
        options = ["--workers", self.arguments.workers]
        with start_cluster(self.arguments.dsgd, model.parent / "cluster", *options) as cluster:
            start_time = time.monotonic()
            cluster.train_model("model", *self.job, "--epochs", epoch_count)
            commit_seconds = time.monotonic() - start_time
            cluster.run_json("model", "export", "model", "--output", model, "--overwrite")
            return time.monotonic() - start_time, commit_seconds

    def measure_run(self, program: str, epoch_count: int) -> Measurement:
        run = self.run_spark if program == "spark" else self.run_dsgd
        compute_quality = compute_ndcg if self.is_plays else compute_rmse
        with tempfile.TemporaryDirectory(dir=self.arguments.directory) as directory:
            model = Path(directory) / "model"
            seconds, commit_seconds = run(model, epoch_count)
            measurement = Measurement(seconds, compute_quality(model, self.data), commit_seconds)
        print(program, epoch_count, measurement, file=sys.stderr)
        return measurement

    def find_epoch_counts(self, limits: dict[str, int]) -> dict[str, int]:
        """Bisect with whole runs, since dsgd's step schedule depends on the planned epochs."""

        @functools.cache
        def measure_loss(program: str, epoch_count: int) -> float:
            return self.measure_run(program, epoch_count).quality * (-1 if self.is_plays else 1)

        loss = max(measure_loss(program, limit) for program, limit in limits.items())
        target = loss + abs(loss) * TARGET_MARGINS[self.arguments.objective]
        print(f"target quality {abs(target):.4f}", file=sys.stderr)
        return {
            program: bisect.bisect_left(
                range(limit), True, lo=1, key=lambda count: measure_loss(program, count) <= target
            )
            for program, limit in limits.items()
        }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("spark_python", type=Path, help="a Python that has pyspark")
    parser.add_argument("--directory", type=Path, required=True, help="for input files and models")
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--objective", choices=["ratings", "plays"], default="ratings")
    parser.add_argument("--ratings", type=int, default=20_000_000)
    parser.add_argument("--rank", type=int, default=128)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--spark-iterations", type=int, default=10, help="at most this many")
    parser.add_argument("--dsgd-epochs", type=int, default=20, help="at most this many")
    parser.add_argument("--no-search", action="store_true", help="use exactly those two counts")
    parser.add_argument("--only", choices=["spark", "dsgd"], help="time only this program")
    parser.add_argument("--spark-options", default="", help="for spark_als.py")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    comparison = Comparison(arguments)
    epoch_counts = {"spark": arguments.spark_iterations, "dsgd": arguments.dsgd_epochs}
    if not arguments.no_search:
        epoch_counts = comparison.find_epoch_counts(epoch_counts)
    programs = [arguments.only] if arguments.only else list(epoch_counts)
    runs = [
        {name: comparison.measure_run(name, epoch_counts[name]) for name in programs}
        for _ in range(arguments.runs)
    ]
    report: dict[str, object] = {"epochs": epoch_counts}
    report |= {name: [asdict(run[name]) for run in runs] for name in programs}
    if not arguments.only:
        ratios = [run["spark"].seconds / run["dsgd"].seconds for run in runs]
        median = statistics.median(ratios)
        report["speedup"] = {"median": median, "min": min(ratios), "max": max(ratios)}
    print(json.dumps(report))


if __name__ == "__main__":
    main()
