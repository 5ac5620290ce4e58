#!/usr/bin/env python3
"""Measure how fast workers hand over a version after SIGTERM.

Three workers commit the version, three empty ones join, and the first three get the signal. With
--megabytes-per-second, which needs root, tc limits what each new worker receives, in a new network
namespace. Copies are counted in the data directories.
"""

from __future__ import annotations

import argparse
import collections
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from support.local_cluster import LocalCluster, has_exited, wait_until


def run_tc(arguments: str) -> None:
    subprocess.run(["tc", *arguments.split()], check=True)


def limit_receivers(cluster: Any, names: list[str], megabytes_per_second: int) -> None:
    run_tc("qdisc replace dev lo root handle 1: htb")
    for index, name in enumerate(names, 1):
        port = cluster.read_config(name)["address"].rpartition(":")[2]
        rate = f"rate {megabytes_per_second}mbps burst 1m cburst 1m quantum 65536"
        run_tc(f"class add dev lo parent 1: classid 1:{index} htb {rate}")
        run_tc(f"filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:{index}")


def list_blob_sizes(cluster: Any, name: str) -> dict[str, int]:
    paths = (cluster.get_data_directory(name) / "blobs").glob("*.blob")
    return {path.name: path.stat().st_size for path in paths}


def measure_handover(cluster: Any, user_count: int, megabytes_per_second: int) -> dict[str, object]:
    source = f"synthetic:ratings={2 * user_count},ratings_per_user=2"
    options = ["--objective", "plays", "--epochs", 1, "--grid-size", 60, "--validation-fraction", 0]
    job = cluster.run_json("submit", source, "--model", "m", *options, "--wait")
    leaving = cluster.list_nodes("worker")
    sizes = list_blob_sizes(cluster, leaving[0])
    cluster.worker_count *= 2
    cluster.start()
    staying = [name for name in cluster.list_nodes("worker") if name not in leaving]
    if megabytes_per_second > 0:
        limit_receivers(cluster, staying, megabytes_per_second)
    processes = [cluster.get_process(name) for name in leaving]
    start_time = time.monotonic()
    for process in processes:
        process.terminate()
    wait_until(lambda: all(map(has_exited, processes)), interval=0.01)
    seconds = time.monotonic() - start_time
    cluster.pause(*staying)
    counts = collections.Counter(
        blob for name in staying for blob in list_blob_sizes(cluster, name)
    )
    byte_count = sum(size * counts[blob] for blob, size in sizes.items())
    return {
        "row_count": job["dataset"]["user_count"] + job["dataset"]["item_count"],
        "version_bytes": sum(sizes.values()),
        "seconds": round(seconds, 2),
        "megabytes_per_second_and_worker": round(byte_count / len(leaving) / seconds / 1e6),
        "shards_by_copy_count": collections.Counter(counts[blob] for blob in sizes),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=int, default=2_000_000)
    parser.add_argument("--megabytes-per-second", type=int, default=0)
    arguments = parser.parse_args()
    if arguments.megabytes_per_second > 0:
        os.unshare(os.CLONE_NEWNET)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(directory, 3, "--meta-nodes", 1, "--encrypt-loopback") as cluster,
    ):
        print(
            json.dumps(measure_handover(cluster, arguments.users, arguments.megabytes_per_second))
        )


if __name__ == "__main__":
    main()
