#!/usr/bin/env python3
"""Measure the cores that the leader's machine uses, idle and during one job.

Run it on every meta host at once; it does nothing on those that do not lead. With --kill-in, it
kills the leader when the job reaches that state, and starts it again after the job.
"""

from __future__ import annotations

import argparse
import os
import shlex
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from dsgd_cli import Cluster
from submit_jobs import SETTLING_SECONDS, count_live_workers

IDLE_SECONDS = 4


def read_busy_seconds() -> float:
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


@contextmanager
def print_core_count(label: str) -> Iterator[None]:
    start_time, start_busy_seconds = time.monotonic(), read_busy_seconds()
    yield
    core_count = (read_busy_seconds() - start_busy_seconds) / (time.monotonic() - start_time)
    print(f"{label}: {core_count:.2f} cores", flush=True)


def finish_job_without_leader(cluster: Cluster, job_id: str, state: str, pid: int) -> Any:
    command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
    with Path(f"/proc/{pid}/fd/2").open("ab") as log:
        while (status := cluster.run_json("job", "status", job_id))["state"] != state:
            if status["state"] in ("committed", "failed"):
                raise RuntimeError(f"{job_id} ended before the state {state} was observed")
            time.sleep(0.1)
        os.kill(pid, signal.SIGKILL)
        print(f"killed the leader at {time.time():.2f}", flush=True)
        try:
            return cluster.run_json("job", "wait", job_id)
        finally:
            subprocess.Popen(command, stdout=log, stderr=log)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", help="the input and options of `dsgd submit`, as one argument")
    parser.add_argument("--dsgd", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="with cluster.json")
    parser.add_argument("--node", required=True, help="the name of this host's meta node")
    parser.add_argument("--workers", type=int, required=True, help="wait until this many are live")
    parser.add_argument("--kill-in", choices=["ingesting", "training", "committing"])
    arguments = parser.parse_args()
    cluster = Cluster(arguments.dsgd, arguments.directory)
    while count_live_workers(cluster) < arguments.workers:
        time.sleep(0.5)
    nodes = cluster.run_json("cluster", "status")["nodes"]
    leader = next(node for node in nodes if node["is_leader"])
    if leader["name"] != arguments.node:
        return
    time.sleep(SETTLING_SECONDS)
    job = [*shlex.split(arguments.job), "--model", f"benchmark-{time.time_ns()}"]
    if arguments.kill_in:
        job_id = cluster.run_json("submit", *job)["job_id"]
        status = finish_job_without_leader(cluster, job_id, arguments.kill_in, leader["pid"])
    else:
        with print_core_count("idle"):
            time.sleep(IDLE_SECONDS)
        with print_core_count("job"):
            status = cluster.run_json("submit", *job, "--wait")
    print({name: status[name] for name in ("seconds", "attempt", "generation", "digest")})


if __name__ == "__main__":
    main()
