#!/usr/bin/env python3
"""Compare `dsgd train` with LIBMF's mf-train on the same file, rank and thread count.

Untimed runs first find an RMSE that both programs reach, and the epochs that each needs for it.
Timed runs then alternate between the programs, and each saved model is evaluated on the test set.
The report gives the time per epoch, the training time to that RMSE, and the time from input file
to saved model. A local cluster with three replicas and as many threads runs the same job. To give
all three the same cores, start this script under `taskset`.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import re
import shutil
import statistics
import subprocess
import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from dsgd_cli import run_json, start_cluster

# The target is this factor above the best RMSE of the less accurate program, since the last
# 0.5% can take a program any number of epochs.
TARGET_RMSE_FACTOR = 1.005
# LIBMF's result varies from run to run.
RMSE_TOLERANCE_FACTOR = 1.003
POLL_INTERVAL_SECONDS = 0.005


@dataclass
class Measurement:
    epoch_seconds: float
    train_seconds: float
    total_seconds: float
    rmse: float


def run_command(*command: object) -> str:
    arguments = [str(argument) for argument in command]
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def write_input_files(dsgd: Path, rating_count: int, directory: Path) -> None:
    """Write train.tsv and test.tsv with the dense 0-based ids that LIBMF requires."""
    source = directory / "generated"
    run_json(dsgd, "generate", "--ratings", rating_count, "--output", source)
    training_rows = pq.read_table(source / "train")
    ids = {name: pc.unique(training_rows[name]) for name in ("user_id", "item_id")}
    for name, rows in (("test", pq.read_table(source / "test")), ("train", training_rows)):
        columns = {key: pc.index_in(rows[key], value_set=known) for key, known in ids.items()}
        table = pa.table({**columns, "value": rows["value"]}).drop_null()
        options = pyarrow.csv.WriteOptions(include_header=False, delimiter="\t")
        pyarrow.csv.write_csv(table, directory / f"{name}.tsv", options)
    shutil.rmtree(source)


class Libmf:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.program_directory: Path = arguments.libmf
        self.directory = directory
        self.thread_count: int = arguments.threads
        self.command = [
            *(self.program_directory / "mf-train", "-k", arguments.rank, "-s", self.thread_count),
            *arguments.libmf_options.split(),
        ]

    def measure_rmse_curve(self, epoch_count: int) -> list[float]:
        output = run_command(
            *(*self.command, "-t", epoch_count, "-p", self.directory / "test.tsv"),
            *(self.directory / "train.tsv", "/dev/null"),
        )
        return [float(line.split()[2]) for line in output.splitlines() if line.strip()[0].isdigit()]

    def measure_run(self, epoch_count: int) -> Measurement:
        """Time a run with --quiet, which skips LIBMF's computation of the objective.

        LIBMF prints no times. It trains exactly while its solver threads exist, which it starts in
        addition to the main thread and the OpenMP pool.
        """
        model = self.directory / "libmf-model.txt"
        command = [*self.command, "-t", epoch_count, "--quiet", self.directory / "train.tsv", model]
        training_times = []
        start_time = time.monotonic()
        with psutil.Popen([str(argument) for argument in command]) as process:
            while process.poll() is None:
                with contextlib.suppress(psutil.NoSuchProcess):
                    if process.num_threads() > self.thread_count:
                        training_times.append(time.monotonic())
                time.sleep(POLL_INTERVAL_SECONDS)
        total_seconds = time.monotonic() - start_time
        if process.returncode != 0 or not training_times:
            sys.exit(f"mf-train exited with code {process.returncode} and no measurable training")
        output = run_command(
            self.program_directory / "mf-predict", self.directory / "test.tsv", model, "/dev/null"
        )
        model.unlink()
        train_seconds = training_times[-1] - training_times[0]
        rmse = float(re.findall(r"RMSE = ([0-9.]+)", output)[0])
        return Measurement(train_seconds / epoch_count, train_seconds, total_seconds, rmse)


class Dsgd:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.directory = directory
        self.model = directory / "dsgd-model"
        self.dsgd: Path = arguments.dsgd
        self.thread_count: int = arguments.threads
        self.job = [directory / "train.tsv", "--rank", arguments.rank]
        self.job += arguments.dsgd_options.split()

    def train_model(self, epoch_count: int) -> tuple[float, float]:
        """Save a model, and return the seconds of training and in all."""
        start_time = time.monotonic()
        status = run_json(
            *(
                self.dsgd,
                "train",
                *self.job,
                "--epochs",
                epoch_count,
                "--output",
                self.model,
                "--overwrite",
            ),
            *("--threads", self.thread_count, "--progress", "none"),
        )
        return status["seconds"]["train"], time.monotonic() - start_time

    def evaluate_model(self) -> float:
        test_rows = pd.read_csv(
            self.directory / "test.tsv", sep="\t", names=["users", "items", "y"]
        )
        scores = json.loads((self.model / "model.json").read_text())["global_bias"]
        products: Any = 1.0
        for side in ("users", "items"):
            table = pq.read_table(self.model / f"{side}.parquet")
            rows = table.take(pd.Index(table["id"].to_numpy()).get_indexer(test_rows[side]))
            scores = scores + rows["bias"].to_numpy()
            products = products * pc.list_flatten(rows["features"]).to_numpy()
        scores = scores + products.reshape(len(test_rows), -1).sum(axis=1)
        return float(np.sqrt(np.mean((scores - test_rows["y"].to_numpy()) ** 2)))

    def measure_run(self, epoch_count: int) -> Measurement:
        """Time a run. Training time includes initialization, which LIBMF's excludes."""
        shutil.rmtree(self.model, ignore_errors=True)
        train_seconds, total_seconds = self.train_model(epoch_count)
        rmse = self.evaluate_model()
        shutil.rmtree(self.model)
        return Measurement(train_seconds / epoch_count, train_seconds, total_seconds, rmse)

    def find_epoch_count(self, target_rmse: float, max_epochs: int) -> int:
        """Bisect with whole runs, since the step schedule may depend on the planned epochs."""
        failing, passing = 0, max_epochs
        while passing - failing > 1:
            middle = (failing + passing) // 2
            if self.measure_run(middle).rmse <= target_rmse:
                passing = middle
            else:
                failing = middle
        return passing


class DsgdCluster(Dsgd):
    WORKER_COUNT = 8

    def train_model(self, epoch_count: int) -> tuple[float, float]:
        """Leave the start and the stop of the cluster out of both times."""
        directory = self.directory / "cluster"
        thread_count = max(self.thread_count // self.WORKER_COUNT, 1)
        options = ("--workers", self.WORKER_COUNT, "--threads", thread_count)
        with start_cluster(self.dsgd, directory, *options) as cluster:
            start_time = time.monotonic()
            status = cluster.train_model("model", *self.job, "--epochs", epoch_count)
            cluster.run_json("model", "export", "model", "--output", self.model, "--overwrite")
            total_seconds = time.monotonic() - start_time
        shutil.rmtree(directory)
        return status["seconds"]["train"], total_seconds


def compute_speedups(
    libmf_runs: list[Measurement], dsgd_runs: list[Measurement]
) -> dict[str, dict[str, float]]:
    """Return the median and range of LIBMF's time over dsgd's, for each pair of adjacent runs."""
    speedups = {}
    for field in ("epoch_seconds", "train_seconds", "total_seconds"):
        ratios = [
            getattr(libmf, field) / getattr(dsgd, field)
            for libmf, dsgd in zip(libmf_runs, dsgd_runs, strict=True)
        ]
        speedups[field] = {
            "median": statistics.median(ratios),
            "min": min(ratios),
            "max": max(ratios),
        }
    return speedups


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("libmf", type=Path, help="directory with mf-train and mf-predict")
    parser.add_argument("--directory", type=Path, required=True, help="for input files and models")
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--ratings", type=int, default=100_000_000)
    parser.add_argument("--rank", type=int, default=128)
    parser.add_argument("--threads", type=int, default=16)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--max-epochs", type=int, default=20)
    parser.add_argument("--libmf-options", default="-l2 0.02 -r 0.1 -n 40")
    parser.add_argument("--dsgd-options", default="")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    directory = arguments.directory / f"ratings-{arguments.ratings}"
    if not (directory / "train.tsv").exists():
        write_input_files(arguments.dsgd, arguments.ratings, directory)
    libmf, dsgd = Libmf(arguments, directory), Dsgd(arguments, directory)

    libmf_curve = libmf.measure_rmse_curve(arguments.max_epochs)
    best_rmse = {"libmf": min(libmf_curve), "dsgd": dsgd.measure_run(arguments.max_epochs).rmse}
    target_rmse = max(best_rmse.values()) * TARGET_RMSE_FACTOR
    epoch_counts = {
        "libmf": 1 + next(index for index, rmse in enumerate(libmf_curve) if rmse <= target_rmse),
        "dsgd": dsgd.find_epoch_count(target_rmse, arguments.max_epochs),
    }
    epoch_counts["cluster"] = epoch_counts["dsgd"]
    print(f"target RMSE {target_rmse:.4f}, epochs {epoch_counts}", file=sys.stderr)

    programs: dict[str, Libmf | Dsgd] = {
        "libmf": libmf,
        "dsgd": dsgd,
        "cluster": DsgdCluster(arguments, directory),
    }
    runs: dict[str, list[Measurement]] = {name: [] for name in programs}
    for _ in range(arguments.runs):
        for name, program in programs.items():
            run = program.measure_run(epoch_counts[name])
            print(name, run, file=sys.stderr)
            if not run.rmse <= target_rmse * RMSE_TOLERANCE_FACTOR:
                sys.exit(f"{name} saved a model with RMSE {run.rmse}, expected {target_rmse}")
            runs[name].append(run)
    report = {
        "best_rmse": best_rmse,
        "target_rmse": target_rmse,
        "epochs": epoch_counts,
        "runs": {name: [asdict(run) for run in results] for name, results in runs.items()},
        "speedup": {
            name: compute_speedups(runs["libmf"], runs[name]) for name in ("dsgd", "cluster")
        },
    }
    print(json.dumps(report, indent=2))


if __name__ == "__main__":
    main()
