#!/usr/bin/env python3
"""Measure the quality gate and the committed model of a nightly job with a sampled holdout.

    bench/single_training.py synthetic:users=150000,days=60 --nights 30 [JOB_OPTION...]

LOG has a column `day` from 2027-01-01, and a day after the last night. Each line of the output is
the JSON of one job: its checks and, for the last night's variants, its NDCG@10 on the next day.
"""

from __future__ import annotations

import argparse
import datetime
import json
import shlex
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from dsgd_cli import Cluster, run_json, start_cluster

FIRST_DAY = datetime.date(2027, 1, 1)
MODEL = "nightly"
VARIANTS = (
    "--validation-user-fraction=1",
    "--validation-user-fraction=1 --seed=1",
    "--seed=1",
    "--rank=48",
    "--rank=32",
    "--regularization=0.1",
    "--regularization=0.2",
    "--regularization=1.5",
    "--regularization=2",
    "--epochs=3",
    "--epochs=4",
)


def get_day(index: int) -> datetime.date:
    return FIRST_DAY + datetime.timedelta(days=index)


@dataclass(frozen=True)
class NightlyJob:
    cluster: Cluster
    log_options: list[str]
    window_day_count: int
    job_options: list[str]

    def list_window_options(self, last_day: int, test_day: int) -> list[object]:
        since = get_day(last_day + 1 - self.window_day_count)
        bounds = ["--validation-after", get_day(test_day), "--until", get_day(test_day + 1)]
        return ["--time-column=day", "--since", since, *bounds]

    def submit(self, last_day: int, variant: str) -> Any:
        options = ["--objective=plays", "--refit", "--max-regression=0.05", "--keep-versions=8"]
        by_name = {option.split("=")[0]: option for option in self.job_options + variant.split()}
        window = self.list_window_options(last_day, last_day)
        try:
            return self.cluster.train_model(
                MODEL, *self.log_options, *window, *options, *by_name.values()
            )
        except subprocess.CalledProcessError as error:
            return json.loads(error.stdout)

    def accept_model(self, status: Any) -> Any:
        """Return the version of a job, which is promoted if the gate has refused it."""
        if status["state"] != "failed":
            return status["version"]
        return self.cluster.run_json("model", "promote", MODEL, "--job", status["job_id"])[
            "version"
        ]

    def evaluate_next_day(self, last_day: int) -> dict[str, float]:
        output = self.cluster.directory / "export"
        self.cluster.run_json("model", "export", MODEL, "--output", output, "--overwrite")
        window = self.list_window_options(last_day, last_day + 1)
        result = run_json(
            self.cluster.dsgd, "evaluate", output, "--test", *self.log_options, *window
        )
        slices = {"all": result, "new items": result["new_items"]}
        slices |= {group["name"]: group["validation"] for group in result.get("groups", [])}
        return {
            name: metrics.get("validation", metrics)["ndcg_at_10"]
            for name, metrics in slices.items()
        }


def print_job(label: str, status: Any, **fields: object) -> None:
    keys = ("state", "epochs_committed", "validation", "comparison", "checks")
    print(
        json.dumps({"job": label, **{key: status.get(key) for key in keys}, **fields}), flush=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", metavar="LOG")
    parser.add_argument("--user-groups")
    parser.add_argument("--window-days", type=int, default=28)
    parser.add_argument("--nights", type=int, default=2)
    parser.add_argument("--variants", nargs="*", default=VARIANTS, help="of the last night")
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--cluster-options", default="--workers=1 --meta-nodes=1")
    arguments, job_options = parser.parse_known_args()
    groups = ["--user-groups", arguments.user_groups] if arguments.user_groups else []
    last_day = arguments.window_days + arguments.nights - 2
    cluster_options = shlex.split(arguments.cluster_options)
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(arguments.dsgd, Path(name), *cluster_options) as cluster,
    ):
        job = NightlyJob(cluster, [arguments.log, *groups], arguments.window_days, job_options)
        for day in range(arguments.window_days - 1, last_day):
            status = job.submit(day, "")
            print_job(f"day {day}", status)
            job.accept_model(status)
        for variant in ("", *arguments.variants):
            status = job.submit(last_day, variant)
            version = job.accept_model(status)
            print_job(variant or "default", status, next_day=job.evaluate_next_day(last_day))
            cluster.run_json("model", "delete", MODEL, "--version", version)


if __name__ == "__main__":
    main()
