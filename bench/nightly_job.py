#!/usr/bin/env python3
"""Time the manual's nightly job on consecutive windows of an event log, and print each phase.

LOG is a directory of `dsgd generate --days` or a `synthetic:` event log, with 27 + --nights days
from 2027-01-01. The first night has no earlier version and no cached input. The script starts a
local cluster in --directory, unless --running says that the directory describes a running one.

With --user-groups, each night's version is also scored on the following day, which LOG must have.
Releases hold out different pairs, so only these metrics compare them.
"""

from __future__ import annotations

import argparse
import contextlib
import datetime
import os
import shlex
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from dsgd_cli import Cluster, run_json, start_cluster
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


def read_host_cpu_seconds() -> tuple[float, float]:
    """Return the busy and the stolen seconds of all CPUs since the host started."""
    user, nice, system, _, _, irq, softirq, steal = (
        int(ticks) / os.sysconf("SC_CLK_TCK")
        for ticks in Path("/proc/stat").read_text().split()[1:9]
    )
    return user + nice + system + irq + softirq, steal


def evaluate_next_day(
    cluster: Cluster, model: str, night_index: int, arguments: argparse.Namespace
) -> Any:
    since = FIRST_DAY + datetime.timedelta(days=night_index)
    next_day = since + datetime.timedelta(days=WINDOW_DAY_COUNT)
    with tempfile.TemporaryDirectory() as directory:
        cluster.run_json("model", "export", model, "--output", f"{directory}/model")
        return run_json(
            *(arguments.evaluator or cluster.dsgd, "evaluate", f"{directory}/model"),
            *("--test", arguments.log, "--train", arguments.log, "--time-column", "day"),
            *("--since", since, "--until", next_day + datetime.timedelta(days=1)),
            *("--validation-after", next_day, "--user-groups", arguments.user_groups),
            *("--top-k", 10, "--sample-users", 500_000),
        )


def describe_metrics(metrics: Any) -> str:
    def format_ndcg(*slices: Any) -> str:
        return " ".join(f"{entry['validation']['ndcg_at_10']:.4f}" for entry in slices)

    errors = [group["standard_error"] for group in metrics["groups"]]
    return (
        f"NDCG@10 {metrics['ndcg_at_10']:.5f} on {metrics['ranked_user_count']} users, "
        f"recent chart {metrics['recent_popularity']['ndcg_at_10']:.5f}; "
        f"light users {format_ndcg(metrics['light_users'])}; "
        f"new items {format_ndcg(metrics['new_items'])}; "
        f"markets {format_ndcg(*metrics['groups'])}; "
        f"standard errors {min(errors):.4f} to {max(errors):.4f}"
    )


def run_nights(cluster: Cluster, arguments: argparse.Namespace) -> None:
    model = f"benchmark-{time.time_ns()}"
    options = ["--wait", "--progress", "none", *shlex.split(arguments.job_options)]
    for night_index in range(arguments.nights):
        job = create_night_arguments(arguments.log, model, night_index)
        start_busy, start_steal = read_host_cpu_seconds()
        status = cluster.run_json("submit", *job, *options)
        busy, steal = read_host_cpu_seconds()
        print(f"night {night_index + 1}: {describe_job(status)}")
        print(f"  this host: {busy - start_busy:.0f} CPU s, {steal - start_steal:.0f} s of steal")
        if arguments.user_groups:
            metrics = evaluate_next_day(cluster, model, night_index, arguments)
            print(f"  next day: {describe_metrics(metrics)}")
        sys.stdout.flush()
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
    parser.add_argument("--user-groups", metavar="INPUT", help="the markets of LOG's users")
    parser.add_argument("--evaluator", type=Path, help="the dsgd that scores (default: --dsgd)")
    arguments = parser.parse_args()
    dsgd, directory = arguments.dsgd, arguments.directory
    with (
        contextlib.nullcontext(Cluster(dsgd, directory))
        if arguments.running
        else start_cluster(dsgd, directory, *shlex.split(arguments.cluster_options))
    ) as cluster:
        run_nights(cluster, arguments)


if __name__ == "__main__":
    main()
