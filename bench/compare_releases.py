#!/usr/bin/env python3
"""Time one job with default options on several releases, in alternation, through each interface.

Each CHECKOUT has build/release/dsgd and python/. The last one generates the Parquet input, and
each evaluates its own model on the same held-out rows. The times are wall seconds of:

    train    `dsgd train`
    python   `dsgd.train` on a DataFrame that is already in memory
    submit   `dsgd submit --wait` on a new local cluster
"""

from __future__ import annotations

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from dsgd_cli import run_json, start_cluster

PYTHON_PROGRAM = """
import sys, time, dsgd, pandas
rows = pandas.read_parquet(sys.argv[1])
start_time = time.monotonic()
dsgd.train(rows, sys.argv[2], objective=sys.argv[3], progress=False)
print(time.monotonic() - start_time)
"""


@dataclass(frozen=True)
class Job:
    """The job on one release."""

    checkout: Path
    data_directory: Path
    model_directory: Path
    objective: str
    worker_count: int

    @property
    def dsgd(self) -> Path:
        return self.checkout.absolute() / "build/release/dsgd"

    @property
    def input_arguments(self) -> tuple[object, ...]:
        return self.data_directory / "train", "--objective", self.objective

    def time_train(self) -> float:
        options = ("--output", self.model_directory, "--progress", "none")
        start_time = time.monotonic()
        run_json(self.dsgd, "train", *self.input_arguments, *options)
        return time.monotonic() - start_time

    def time_python(self) -> float:
        paths = str(self.data_directory / "train"), str(self.model_directory)
        command = [sys.executable, "-c", PYTHON_PROGRAM, *paths, self.objective]
        variables = {"PYTHONPATH": str(self.checkout / "python"), "DSGD_BINARY": str(self.dsgd)}
        return float(subprocess.check_output(command, env=os.environ | variables))

    def time_submit(self) -> float:
        with (
            tempfile.TemporaryDirectory() as directory,
            start_cluster(self.dsgd, Path(directory), "--workers", self.worker_count) as cluster,
        ):
            start_time = time.monotonic()
            options = ("--model", "benchmark", "--wait", "--progress", "none")
            cluster.run_json("submit", *self.input_arguments, *options)
            return time.monotonic() - start_time

    def evaluate_model(self) -> float:
        options = ("--test", self.data_directory / "test", "--train", self.data_directory / "train")
        metrics = run_json(
            self.dsgd, "evaluate", self.model_directory, *options, "--sample-users", 20000
        )
        return float(metrics["ndcg_at_10" if self.objective == "plays" else "rmse"])


TIMERS = {"train": Job.time_train, "python": Job.time_python, "submit": Job.time_submit}


def compare_releases(arguments: argparse.Namespace, directory: Path) -> None:
    jobs = [
        Job(path, directory / "data", directory / "model", arguments.objective, arguments.workers)
        for path in arguments.checkouts
    ]
    run_json(
        *(jobs[-1].dsgd, "generate", "--ratings", arguments.ratings, "--seed", arguments.seed),
        *("--kind", arguments.objective, "--output", directory / "data"),
    )
    for job in jobs:
        job.time_train()
        quality = round(job.evaluate_model(), 5)
        shutil.rmtree(job.model_directory)
        print(json.dumps({"release": job.checkout.name, "quality": quality}), flush=True)
    for interface in arguments.interfaces:
        seconds: dict[str, list[float]] = {job.checkout.name: [] for job in jobs}
        for job in jobs * arguments.repeats:
            seconds[job.checkout.name].append(round(TIMERS[interface](job), 2))
            shutil.rmtree(job.model_directory, ignore_errors=True)
        print(json.dumps({"interface": interface, **seconds}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("checkouts", nargs="+", type=Path, metavar="CHECKOUT")
    parser.add_argument("--ratings", type=int, default=50_000_000)
    parser.add_argument("--objective", choices=["ratings", "plays"], default="ratings")
    parser.add_argument("--seed", type=int, default=0, help="of the generated data")
    parser.add_argument("--interfaces", nargs="+", choices=TIMERS, default=list(TIMERS))
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        compare_releases(arguments, Path(directory))


if __name__ == "__main__":
    main()
