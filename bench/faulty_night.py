#!/usr/bin/env python3
"""Measure what crashes and pauses cost the nightly job, on a local cluster with capped links.

A small LOG on slow links keeps the ratio of bytes to link rate that a large job has on real ones.
Each run starts a cluster, trains the first night at full speed, caps what each worker sends and
receives, and times the second night. The first run has no fault. Each CASE is a comma-separated
list of ACTION@PHASE, which hit different workers a third of the way into their phases:

  ACTION  kill, or pause for a fifth of the clean night
  PHASE   ingest, copies, pass-N or commit

Every run must give the clean night's digest.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import re
import shlex
import shutil
import signal
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
from dsgd_cli import Cluster, run_json, start_cluster
from fault_stalls import read_configs, update_config
from nightly_job import create_night_arguments
from support.local_cluster import wait_until
from support.partition_proxy import LinkShape, PartitionProxy

MODEL = "benchmark"
PAUSE_FRACTION = 0.2
PHASE_PATTERN = re.compile(r"(attempt) \d+ starts|generation \d+, with|pass (\d+) starts")


@dataclass
class ShapePair:
    """A link whose bytes count against both the sender's and the receiver's interface."""

    sent: LinkShape
    received: LinkShape

    def schedule_chunk(self, byte_count: int) -> Any:
        return max(self.sent.schedule_chunk(byte_count), self.received.schedule_chunk(byte_count))


@dataclass
class Night:
    status: Any
    phase_seconds: dict[str, float]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", metavar="CASE")
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--log", default="synthetic:users=240000,items=32000,days=29")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--spares", type=int, default=3, help="they arrive during the ingest")
    parser.add_argument("--link-megabytes", type=float, default=4, help="per second, each way")
    parser.add_argument("--job-options", default="", help="further options of `dsgd submit`")
    parser.add_argument("--base-port", type=int, default=20000)
    parser.add_argument("--log-directory", type=Path, help="receives each run's node logs")
    return parser.parse_args()


def route_workers(directory: Path, proxy: PartitionProxy) -> list[LinkShape]:
    """Send the packets between workers through `proxy`, and return the interfaces' shapes."""
    configs = read_configs(directory)
    addresses = {name: configs[name]["address"] for name in configs if name.startswith("worker")}
    shapes = {name: ShapePair(LinkShape(), LinkShape()) for name in addresses}
    for source in addresses:
        routes = {}
        for peer in addresses.keys() - {source}:
            routes[addresses[peer]] = proxy.add_route(source, peer, addresses[peer])
            proxy.shape_sender(
                source, [peer], ShapePair(shapes[source].sent, shapes[peer].received)
            )
        update_config(directory, source, dial_addresses=routes)
    return [shape for pair in shapes.values() for shape in (pair.sent, pair.received)]


def list_phases(log: str, job_id: str) -> list[str]:
    """Return the phases that have started. A further attempt repeats them with a suffix."""
    phases: list[str] = []
    suffix = None
    for match in filter(None, (PHASE_PATTERN.search(x) for x in log.splitlines() if job_id in x)):
        if match[1]:
            suffix = "" if suffix is None else f"{suffix}'"
        name = "ingest" if match[1] else f"pass-{match[2]}" if match[2] else "copies"
        if f"{name}{suffix}" not in phases:
            phases.append(f"{name}{suffix}")
    return phases


def inject_fault(action: str, worker: psutil.Process, pause_seconds: float) -> None:
    worker.send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    if action == "pause":
        time.sleep(pause_seconds)
        worker.send_signal(signal.SIGCONT)


def schedule_faults(
    case: str, phase: str, clean: Night, victims: list[psutil.Process]
) -> list[threading.Timer]:
    timers = []
    is_last_phase = phase == list(clean.phase_seconds)[-1]
    for fault, victim in zip(case.split(","), victims, strict=False):
        action, fault_phase = fault.split("@")
        if fault_phase == phase or (fault_phase == "commit" and is_last_phase):
            parameters = (action, victim, PAUSE_FRACTION * clean.status["seconds"]["total"])
            timers.append(threading.Timer(clean.phase_seconds[phase] / 3, inject_fault, parameters))
            timers[-1].start()
    return timers


def time_night(
    cluster: Cluster,
    job: list[object],
    spares: list[psutil.Process],
    case: str,
    clean: Night | None,
) -> Night:
    nodes = cluster.run_json("cluster", "status")["nodes"]
    ring = [node for node in nodes if node["role"] == "worker" and node["state"] == "live"]
    victims = [psutil.Process(node["pid"]) for node in ring[1 :: len(ring) // 3]]
    log_path = next((cluster.directory / "logs").glob("meta-*.log"))
    job_id = cluster.run_json("submit", *job)["job_id"]
    result: dict[str, Any] = {}
    waiter = threading.Thread(
        target=lambda: result.update(cluster.run_json("job", "wait", job_id, "--progress", "none"))
    )
    waiter.start()
    start_times: dict[str, float] = {}
    timers = []
    while waiter.is_alive():
        for phase in list_phases(log_path.read_text(), job_id)[len(start_times) :]:
            start_times[phase] = time.monotonic()
            for spare in spares:
                spare.send_signal(signal.SIGCONT)
            if clean and phase in clean.phase_seconds:
                timers += schedule_faults(case, phase, clean, victims)
        waiter.join(0.02)
    times = itertools.pairwise([*start_times.values(), time.monotonic()])
    seconds = {phase: end - start for phase, (start, end) in zip(start_times, times, strict=True)}
    for timer in timers:
        timer.join()
    return Night(result, seconds)


def run_case(arguments: argparse.Namespace, case: str, clean: Night | None) -> Night:
    with tempfile.TemporaryDirectory() as parent, contextlib.closing(PartitionProxy()) as proxy:
        directory = Path(parent) / "cluster"
        worker_count = arguments.workers + arguments.spares
        size = ("--workers", worker_count, "--threads", 1, "--meta-nodes", 1)
        start = ("cluster", "start", "--directory", directory, "--base-port", arguments.base_port)
        run_json(arguments.dsgd, *start, *size, "--configure-only")
        shapes = route_workers(directory, proxy)
        with start_cluster(arguments.dsgd, directory) as cluster:
            nodes = cluster.run_json("cluster", "status")["nodes"]
            pids = [node["pid"] for node in nodes if node["role"] == "worker"]
            spares = [psutil.Process(pid) for pid in pids[arguments.workers :]]
            for spare in spares:
                spare.send_signal(signal.SIGSTOP)
            time.sleep(2)  # Until their sessions have ended.
            first_job, second_job = (
                [*create_night_arguments(arguments.log, MODEL, index), *arguments.job_options]
                for index in range(2)
            )
            cluster.run_json("submit", *first_job, "--wait", "--progress", "none")
            # As between real nights, the workers first copy their cached partitions.
            wait_until(
                lambda: len(list(directory.glob("worker-*/segments/*.copy"))) == arguments.workers,
                "a copy of every worker's cache",
            )
            for shape in shapes:
                shape.bytes_per_second = arguments.link_megabytes * 1e6
            night = time_night(cluster, second_job, spares, case, clean)
            if arguments.log_directory:
                target = arguments.log_directory / case
                shutil.copytree(directory / "logs", target, dirs_exist_ok=True)
            return night


def main() -> None:
    arguments = parse_arguments()
    arguments.job_options = shlex.split(arguments.job_options)
    clean = None
    for case in ["clean", *arguments.cases]:
        night = run_case(arguments, case, clean)
        clean = clean or night
        if night.status["digest"] != clean.status["digest"]:
            sys.exit(
                f"{case} has digest {night.status['digest']}, expected {clean.status['digest']}"
            )
        seconds = night.status["seconds"]["total"]
        phases = ", ".join(f"{phase} {value:.1f}" for phase, value in night.phase_seconds.items())
        ratio = seconds / clean.status["seconds"]["total"]
        print(f"{case}: {seconds:.1f} s, {ratio:.2f} times; {phases}", flush=True)


if __name__ == "__main__":
    main()
