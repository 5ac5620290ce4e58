#!/usr/bin/env python3
"""Time a night and a small job that are submitted behind a sweep, with and without --priority.

LOG is as for nightly_job.py, with 29 days. Each round has three cases: the jobs alone, behind the
sweep, and behind it with a priority. The script checks that all three give the same models.
"""

from __future__ import annotations

import argparse
import shlex
import time
from pathlib import Path
from typing import Any

from dsgd_cli import Cluster, start_cluster
from nightly_job import create_night_arguments, create_window_options

SMALL_JOB = ["synthetic:ratings=200000,seed=1", "--rank", 32, "--epochs", 4]
SWEEP_RANKS = [128, 96, 112, 80]


def submit_sweep(cluster: Cluster, log: str, model: str) -> list[Any]:
    """Return the jobs once the first one has finished an epoch."""
    sweep = [log, "--model", model, "--objective", "plays", "--time-column", "day"]
    sweep += ["--epochs", "12", "--keep-versions", "1"]
    jobs = [
        cluster.run_json("submit", *sweep, *create_window_options(0), "--rank", rank)
        for rank in SWEEP_RANKS
    ]
    while cluster.run_json("job", "status", jobs[0]["job_id"])["epochs_committed"] == 0:
        time.sleep(0.05)
    return jobs


def run_case(cluster: Cluster, log: str, case: str) -> dict[str, list[str]]:
    """Print the times of one case, and return the digests by kind of job."""
    models = {kind: f"{kind}-{time.time_ns()}" for kind in ("small", "night", "sweep")}
    quiet = ["--progress", "none"]
    cluster.run_json("submit", *create_night_arguments(log, models["night"], 0), "--wait", *quiet)
    jobs = {} if case == "alone" else {"sweep": submit_sweep(cluster, log, models["sweep"])}
    priority = ["--priority", 1] if case == "priority" else []
    jobs["small"] = [cluster.run_json("submit", *SMALL_JOB, "--model", models["small"], *priority)]
    night = create_night_arguments(log, models["night"], 1)
    jobs["night"] = [cluster.run_json("submit", *night, *priority)]
    digests = {}
    for kind, submitted in jobs.items():
        statuses = [cluster.run_json("job", "wait", job["job_id"], *quiet) for job in submitted]
        digests[kind] = [status["digest"] for status in statuses]
        first, last = statuses[0]["seconds"], statuses[-1]["seconds"]
        print(
            f"{case} {kind}: {last['total']:.1f} s; its first job: ingest {first['ingest']:.1f} s, "
            f"train {first['train']:.1f} s, {statuses[0]['suspension_count']} suspensions",
            flush=True,
        )
    for kind in jobs:
        cluster.run_json("model", "delete", models[kind], "--all")
    return digests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", metavar="LOG")
    parser.add_argument("--dsgd", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--cluster-options", default="--workers 4", help="of `dsgd cluster start`")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    expected_digests: dict[str, list[str]] = {}
    options = shlex.split(arguments.cluster_options)
    with start_cluster(arguments.dsgd, arguments.directory, *options) as cluster:
        for case in ["alone", "in-order", "priority"] * arguments.rounds:
            for kind, digests in run_case(cluster, arguments.log, case).items():
                if expected_digests.setdefault(kind, digests) != digests:
                    raise SystemExit(f"the {kind} models of case {case} differ from earlier ones")


if __name__ == "__main__":
    main()
