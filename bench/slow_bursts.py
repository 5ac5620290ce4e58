#!/usr/bin/env python3
"""Measure what workers that are slow for a while cost the training of the nightly job.

Every worker is stopped and continued in a short cycle, so that it has a fixed share of one CPU and
a slow worker frees no time for the others. A slow worker gets half of that share, for its threads
and its network alike. Each executable gets its own cluster, which trains a first night. It then
repeats the second night, without slow workers and with each of SLOW_COUNTS. All executables see
the same bursts, and every job of a cluster must give the same digest.
"""

from __future__ import annotations

import argparse
import itertools
import os
import random
import signal
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from dsgd_cli import Cluster, start_cluster
from faulty_night import list_phases
from nightly_job import create_night_arguments

SLOT_SECONDS = 0.002
SLOTS_PER_WORKER = 2
FIRST_MODEL = "first"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("executables", nargs="+", type=Path, metavar="DSGD")
    parser.add_argument("--log", default="synthetic:users=500000,items=64000,days=29")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--slow-counts", type=int, nargs="+", default=[1, 3])
    parser.add_argument("--burst-seconds", type=float, default=2, help="about a user epoch")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--base-port", type=int, default=20000)
    return parser.parse_args()


def throttle_workers(
    groups: list[list[int]], slow_count: int, burst_seconds: float, seed: int, stop: threading.Event
) -> None:
    """Let the processes of each group take turns, with an idle slot for the meta node."""
    generator = random.Random(seed)
    pids = list(itertools.chain(*groups))
    burst_end = 0.0
    slow_pids: list[int] = []
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    while not stop.is_set():
        if time.monotonic() > burst_end:
            slow_pids = generator.sample(pids, slow_count)
            burst_end = time.monotonic() + burst_seconds
        for turn in itertools.zip_longest(*groups):
            running_pids = list(filter(None, turn))
            for pid in running_pids:
                os.kill(pid, signal.SIGCONT)
            for slot in range(SLOTS_PER_WORKER):
                time.sleep(SLOT_SECONDS)
                for pid in running_pids:
                    if slot > 0 or pid in slow_pids:
                        os.kill(pid, signal.SIGSTOP)
        time.sleep(SLOT_SECONDS)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def time_night(cluster: Cluster, job: list[object], throttling: tuple[Any, ...]) -> tuple[Any, str]:
    """Return the job's status and the seconds of its passes. Ingest runs at full speed."""
    log_path = next((cluster.directory / "logs").glob("meta-*.log"))
    job_id = cluster.run_json("submit", *job)["job_id"]
    status: dict[str, Any] = {}
    waiter = threading.Thread(
        target=lambda: status.update(cluster.run_json("job", "wait", job_id, "--progress", "none"))
    )
    stop = threading.Event()
    throttler = threading.Thread(target=throttle_workers, args=(*throttling, stop))
    start_times: list[float] = []
    waiter.start()
    try:
        while waiter.is_alive():
            passes = [x for x in list_phases(log_path.read_text(), job_id) if x.startswith("pass")]
            if passes and not start_times:
                throttler.start()
            start_times += [time.monotonic()] * (len(passes) - len(start_times))
            waiter.join(0.05)
    finally:
        stop.set()
    throttler.join()
    return status, " ".join(f"{end - start:.1f}" for start, end in itertools.pairwise(start_times))


def pin_workers(cluster: Cluster) -> list[list[int]]:
    """Return the workers of each CPU."""
    nodes = cluster.run_json("cluster", "status")["nodes"]
    pids = [node["pid"] for node in nodes if node["role"] == "worker"]
    cpus = sorted(os.sched_getaffinity(0))[: len(pids)]
    groups = [pids[index :: len(cpus)] for index in range(len(cpus))]
    for cpu, group in zip(cpus, groups, strict=True):
        for thread in itertools.chain(*(os.listdir(f"/proc/{pid}/task") for pid in group)):
            os.sched_setaffinity(int(thread), {cpu})
    return groups


def measure_executable(arguments: argparse.Namespace, dsgd: Path, seed: int) -> None:
    size = ("--workers", arguments.workers, "--threads", 1, "--meta-nodes", 1)
    with (
        tempfile.TemporaryDirectory() as parent,
        start_cluster(
            dsgd, Path(parent) / "cluster", *size, "--base-port", arguments.base_port
        ) as cluster,
    ):
        first_job = create_night_arguments(arguments.log, FIRST_MODEL, 0)
        cluster.run_json("submit", *first_job, "--wait", "--progress", "none")
        groups = pin_workers(cluster)
        clean = None
        for slow_count in (0, *arguments.slow_counts):
            job = create_night_arguments(arguments.log, f"second-{slow_count}", 1)
            job[job.index("--warm-start") + 1] = FIRST_MODEL
            throttling = (groups, slow_count, arguments.burst_seconds, seed)
            status, pass_seconds = time_night(cluster, job, throttling)
            clean = clean or status
            if status["digest"] != clean["digest"]:
                raise SystemExit(f"digest {status['digest']}, expected {clean['digest']}")
            seconds = status["seconds"]["train"]
            ratio = seconds / clean["seconds"]["train"]
            print(
                f"{dsgd} seed {seed}, {slow_count} slow: {seconds:.1f} s, {ratio:.2f} times; "
                f"passes {pass_seconds}",
                flush=True,
            )


def main() -> None:
    arguments = parse_arguments()
    for seed, dsgd in itertools.product(arguments.seeds, arguments.executables):
        measure_executable(arguments, dsgd, seed)


if __name__ == "__main__":
    main()
