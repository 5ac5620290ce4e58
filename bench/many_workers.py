#!/usr/bin/env python3
"""Run one job on many worker processes of one machine, and sample the resources of every node.

The digest is checked against `dsgd train`.
"""

from __future__ import annotations

import argparse
import json
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import psutil
from dsgd_cli import Cluster, run_json, start_cluster

SAMPLE_INTERVAL_SECONDS = 3


def sample_until_finished(cluster: Cluster, job_id: str) -> tuple[Any, dict[str, float]]:
    """Return the final status, and the peak of each resource over all nodes of a role."""
    nodes = cluster.run_json("cluster", "status")["nodes"]
    processes = [(node["role"], psutil.Process(node["pid"])) for node in nodes]
    peaks: dict[str, float] = defaultdict(float)
    while True:
        for role, process in processes:
            usage = {
                "threads": process.num_threads(),
                "descriptors": process.num_fds(),
                "cores": process.cpu_percent() / 100,
                "resident_mb": process.memory_info().rss // 10**6,
            }
            for name, value in usage.items():
                peaks[f"{role}_{name}"] = max(peaks[f"{role}_{name}"], value)
        status = cluster.run_json("job", "status", job_id, "--cluster-timeout", 120)
        print(status["state"], status["attempt"], status["generation"], file=sys.stderr)
        if status["state"] in ("committed", "failed"):
            return status, peaks
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--ratings", type=int, default=20_000_000)
    parser.add_argument("--epochs", type=int, default=2)
    arguments = parser.parse_args()
    dsgd, worker_count = arguments.dsgd, arguments.workers
    job = [f"synthetic:ratings={arguments.ratings}", "--grid-size", worker_count]
    job += ["--epochs", arguments.epochs]
    with tempfile.TemporaryDirectory() as directory:
        with start_cluster(dsgd, Path(directory, "cluster"), "--workers", worker_count) as cluster:
            job_id = cluster.run_json("submit", *job, "--model", "many")["job_id"]
            status, peaks = sample_until_finished(cluster, job_id)
        expected = run_json(dsgd, "train", *job, "--output", Path(directory, "model"))
    fields = ("error", "attempt", "generation", "max_sub_epochs_repeated", "seconds")
    print(json.dumps({**{name: status[name] for name in fields}, "peak": peaks}))
    if status["digest"] != expected["digest"]:
        sys.exit(f"the digest is {status['digest']}, expected {expected['digest']}")


if __name__ == "__main__":
    main()
