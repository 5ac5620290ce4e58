#!/usr/bin/env python3
"""Measure the memory of a local cluster's largest worker before, during and after one job.

Private memory is RssAnon, sampled at intervals of 1 ms per worker; resident memory includes the
shared pages of libraries.
Arguments after `--` are passed to `dsgd submit`, and must name the input.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from dsgd_cli import Cluster, start_cluster

IDLE_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--threads", type=int, default=4, help="per worker")
    parser.add_argument("--start-options", default="", help="for `dsgd cluster start`")
    parser.add_argument("--crash", action="store_true", help="kill two neighbours after epoch 1")
    parser.add_argument("submit_options", nargs="+")
    return parser.parse_args()


def read_largest_megabytes(pids: list[int], field: str) -> int:
    kibibytes = [0]
    for pid in pids:
        with contextlib.suppress(OSError):
            lines = Path(f"/proc/{pid}/status").read_text().splitlines()
            kibibytes += [int(line.split()[1]) for line in lines if line.startswith(field)]
    return round(max(kibibytes) * 1024 / 1e6)


def measure_idle(pids: list[int]) -> dict[str, int]:
    time.sleep(IDLE_SECONDS)
    return {field: read_largest_megabytes(pids, field) for field in ("RssAnon", "VmRSS", "VmHWM")}


def measure_largest_disk_megabytes(cluster: Cluster) -> int:
    byte_counts: Counter[Path] = Counter()
    for path in cluster.directory.glob("**/blobs/*"):
        with contextlib.suppress(OSError):
            byte_counts[path.parent] += path.stat().st_size
    return round(max(byte_counts.values(), default=0) / 1e6)


def measure_job(cluster: Cluster, pids: list[int], arguments: argparse.Namespace) -> dict[str, Any]:
    """Return the peak of private memory in each state of the job, and the job's outcome."""
    job = cluster.run_json("submit", *arguments.submit_options, "--model", "memory")
    victims = pids[3:5] if arguments.crash else []
    peaks: dict[str, int] = {}
    disk_peaks = [0]

    def poll_job() -> Any:
        disk_peaks.append(measure_largest_disk_megabytes(cluster))
        time.sleep(0.01 * arguments.workers)
        return cluster.run_json("job", "status", job["job_id"])

    with ThreadPoolExecutor(1) as executor:
        while job["state"] not in ("committed", "failed"):
            poll = executor.submit(poll_job)
            phase = job["state"] + (" after the crashes" if arguments.crash and not victims else "")
            while not poll.done():
                peaks[phase] = max(peaks.get(phase, 0), read_largest_megabytes(pids, "RssAnon"))
                time.sleep(0.001 * arguments.workers)
            job = poll.result()
            while victims and job["epochs_committed"] >= 1:
                os.kill(victims.pop(), signal.SIGKILL)
    fields = ("state", "error", "attempt", "generation", "grid_size", "digest", "seconds")
    return {
        "private_peaks": peaks,
        "disk_peak": max(disk_peaks),
        **{field: job.get(field) for field in fields},
    }


def main() -> None:
    arguments = parse_arguments()
    options = ["--workers", arguments.workers, "--threads", arguments.threads]
    options += arguments.start_options.split()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(arguments.dsgd, Path(directory) / "cluster", *options) as cluster,
    ):
        nodes = {node["name"]: node for node in cluster.run_json("cluster", "status")["nodes"]}
        pids = [nodes[f"worker-{index}"]["pid"] for index in range(arguments.workers)]
        before = measure_idle(pids)
        estimate = cluster.run_json(
            "submit", *arguments.submit_options, "--model", "memory", "--dry-run"
        )["memory_bytes_per_worker"]
        job = measure_job(cluster, pids, arguments)
        result = {"before": before, "estimate": round(estimate / 1e6), **job}
        print(json.dumps({**result, "after": measure_idle(pids)}))


if __name__ == "__main__":
    main()
