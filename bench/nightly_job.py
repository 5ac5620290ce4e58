#!/usr/bin/env python3
"""Time the manual's nightly job on consecutive windows of an event log, and print each phase.

LOG is a directory of `dsgd generate --days` or a `synthetic:` event log, with 27 + --nights days
from 2027-01-01. The first night has no earlier version and no cached input. The script starts a
local cluster in --directory, unless --running says that the directory describes a running one.
"""

from __future__ import annotations

import argparse
import contextlib
import datetime
import shlex
import time
from pathlib import Path

from dsgd_cli import Cluster, start_cluster
from submit_jobs import describe_job

FIRST_DAY = datetime.date(2027, 1, 1)
WINDOW_DAY_COUNT = 28


def create_window_options(night_index: int) -> list[object]:
    since = FIRST_DAY + datetime.timedelta(days=night_index)
    until = since + datetime.timedelta(days=WINDOW_DAY_COUNT)
    last_day = until - datetime.timedelta(days=1)
    return ["--since", since, "--until", until, "--validation-after", last_day]


def create_night_arguments(log: str, model: str, night_index: int) -> list[object]:
    """Return the arguments of `dsgd submit`."""
    job = [log, "--model", model, "--objective", "plays", "--time-column", "day"]
    job += ["--half-life", "14d", "--refit", "--max-regression", "0.05", "--warm-start", model]
    return [*job, "--keep-versions", "2", *create_window_options(night_index)]


def run_nights(cluster: Cluster, log: str, night_count: int, options: list[str]) -> None:
    model = f"benchmark-{time.time_ns()}"
    for night_index in range(night_count):
        job = create_night_arguments(log, model, night_index)
        status = cluster.run_json("submit", *job, "--wait", "--progress", "none", *options)
        print(f"night {night_index + 1}: {describe_job(status)}", flush=True)
    cluster.run_json("model", "delete", model, "--all")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", metavar="LOG")
    parser.add_argument("--dsgd", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--running", action="store_true")
    parser.add_argument("--cluster-options", default="--workers 8", help="of `dsgd cluster start`")
    parser.add_argument("--job-options", default="", help="further options of `dsgd submit`")
    parser.add_argument("--nights", type=int, default=3)
    arguments = parser.parse_args()
    dsgd, directory = arguments.dsgd, arguments.directory
    with (
        contextlib.nullcontext(Cluster(dsgd, directory))
        if arguments.running
        else start_cluster(dsgd, directory, *shlex.split(arguments.cluster_options))
    ) as cluster:
        run_nights(cluster, arguments.log, arguments.nights, shlex.split(arguments.job_options))


if __name__ == "__main__":
    main()
