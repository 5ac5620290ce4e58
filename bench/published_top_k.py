#!/usr/bin/env python3
"""Time publishing with and without recommendations on a local cluster, with its peak memory."""

import argparse
import json
import re
import tempfile
import time
from pathlib import Path

from dsgd_cli import Cluster, run_json, start_cluster


def list_worker_directories(cluster: Cluster) -> list[Path]:
    """Return each worker's directory in /proc."""
    paths = (cluster.directory / "run").glob("worker-*.pid")
    return [Path("/proc", path.read_text().split()[0]) for path in paths]


def measure_publication(cluster: Cluster, target: Path, top_k: int) -> None:
    workers = list_worker_directories(cluster)
    for worker in workers:
        (worker / "clear_refs").write_text("5")  # Resets VmHWM.
    start_time = time.monotonic()
    cluster.run_json(
        "model", "publish", "m", target, "--overwrite", *(["--top-k", top_k] if top_k else [])
    )
    seconds = time.monotonic() - start_time
    statuses = "".join((worker / "status").read_text() for worker in workers)
    peak_kibibytes = max(map(int, re.findall(r"VmHWM:\s+(\d+)", statuses)))
    print(f"top_k {top_k}: {seconds:.1f} s, {peak_kibibytes >> 10} MiB per worker", flush=True)


def restart_worker(cluster: Cluster, name: str, memory_limit_bytes: int) -> None:
    path = cluster.directory / "config" / name / "node.json"
    config = json.loads(path.read_text()) | {"memory_limit_bytes": memory_limit_bytes}
    path.write_text(json.dumps(config))
    run_json(cluster.dsgd, "cluster", "restart-node", "--directory", cluster.directory, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", nargs="?", default="synthetic:ratings=100000000,seed=11")
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--top-k", type=int, nargs="+", default=[0, 10])
    parser.add_argument("--memory-limit-mib", type=int, default=6144, help="while publishing")
    arguments = parser.parse_args()
    options = ["--workers", arguments.workers, "--threads", 1, "--meta-nodes", 1]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(arguments.dsgd, Path(directory, "cluster"), *options) as cluster,
    ):
        target = Path(directory, "model")
        job = [arguments.input, "--objective=plays", "--publish", target, "--publish-top-k=10"]
        print(f"job: {cluster.train_model('m', *job, '--replicas=1')['seconds']}", flush=True)
        for index in range(arguments.workers):  # Releases the memory of training.
            restart_worker(cluster, f"worker-{index}", arguments.memory_limit_mib << 20)
        for top_k in arguments.top_k:
            measure_publication(cluster, target, top_k)


if __name__ == "__main__":
    main()
