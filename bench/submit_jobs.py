#!/usr/bin/env python3
"""Submit jobs to a running cluster, one after another, and print the time of each phase.

Each JOB is one argument with the input and options of `dsgd submit`. To compare two releases on the
same hosts, start a cluster of each, with its own --base-port and --data-directory, and run this
with each in turn. Each job's model is deleted afterwards. To measure a crash, run this on a
worker's host with --kill-pid.
"""

from __future__ import annotations

import argparse
import json
import os
import shlex
import signal
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

from dsgd_cli import Cluster

SETTLING_SECONDS = 3


def count_live_workers(cluster: Cluster) -> int:
    try:
        nodes = cluster.run_json("cluster", "status")["nodes"]
    except subprocess.CalledProcessError:
        return 0
    return sum(node["role"] == "worker" and node["state"] == "live" for node in nodes)


def describe_job(status: Any) -> str:
    seconds = status["seconds"]
    waits = [worker["waiting_seconds"] for worker in status["workers"] if worker["segments"]]
    return (
        f"total {seconds['total']:.1f} s: ingest {seconds['ingest']:.1f}, "
        f"{status['epochs_committed']} epochs {seconds['train']:.1f}, "
        f"commit {seconds['commit']:.1f}; d {status['grid_size']}, {len(waits)} workers waited "
        f"{min(waits):.1f} to {max(waits):.1f} s (median {statistics.median(waits):.1f}); "
        f"{status['training_bytes_sent'] / 1e9:.2f} GB; "
        f"repeated {status['max_sub_epochs_repeated']}; digest {status['digest'][:8]}; "
        f"validation {json.dumps(status['validation'])}"
    )


def time_ingest(cluster: Cluster, job: str) -> str:
    """Submit `job`, and cancel it when its ingest has ended."""
    status = cluster.run_json("submit", *shlex.split(job), "--model", "ingest", "--force-ingest")
    while status["state"] in ("queued", "ingesting"):
        time.sleep(0.5)
        status = cluster.run_json("job", "status", status["job_id"])
    if status["state"] == "failed":
        return str(status["error"])
    cluster.run_json("job", "cancel", status["job_id"])
    time.sleep(SETTLING_SECONDS)
    return f"ingest {status['seconds']['ingest']:.1f} s in attempt {status['attempt']}"


def train_with_crash(cluster: Cluster, model: str, job: str, pid: int, delay_seconds: float) -> Any:
    """Submit `job`, kill `pid` after `delay_seconds` of training, and return the final status."""
    status = cluster.run_json("submit", *shlex.split(job), "--model", model, "--force-ingest")
    replica_count = None  # Set from the crash on.
    while status["state"] != "committed":
        time.sleep(0.25)
        status = cluster.run_json("job", "status", status["job_id"])
        if status["state"] == "failed":
            raise RuntimeError(status["error"])
        train_seconds = status["seconds"]["train"]
        if status["state"] != "training" or train_seconds < delay_seconds:
            continue
        if replica_count is None:
            os.kill(pid, signal.SIGKILL)
        if replica_count != status["replicas"]:
            replica_count = status["replicas"]
            print(f"{replica_count} replicas after {train_seconds:.1f} s of training", flush=True)
    return status


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="+", metavar="JOB")
    parser.add_argument("--dsgd", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="with cluster.json")
    parser.add_argument("--workers", type=int, required=True, help="wait until this many are live")
    parser.add_argument("--ingest-only", action="store_true", help="cancel each job after ingest")
    parser.add_argument("--kill-pid", type=int, help="a worker to kill during the last job")
    parser.add_argument("--kill-after", type=float, default=10, help="seconds of training")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.dsgd, arguments.directory)
    while count_live_workers(cluster) < arguments.workers:
        time.sleep(0.5)
    time.sleep(SETTLING_SECONDS)
    for number, job in enumerate(arguments.jobs, 1):
        if arguments.ingest_only:
            print(f"{job}\n  {time_ingest(cluster, job)}", flush=True)
            continue
        model = f"benchmark-{time.time_ns()}"
        if arguments.kill_pid and number == len(arguments.jobs):
            status = train_with_crash(cluster, model, job, arguments.kill_pid, arguments.kill_after)
        else:
            status = cluster.train_model(model, *shlex.split(job))
        print(f"{job}\n  {describe_job(status)}", flush=True)
        cluster.run_json("model", "delete", status["model"], "--all")


if __name__ == "__main__":
    main()
