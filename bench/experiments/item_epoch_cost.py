#!/usr/bin/env python3
"""Measure the item epochs of a plays job on a local cluster: time, CPU time and bytes.

Each VARIANT is an executable with further arguments of `submit`. The variants run alternately, each
on its own cluster, and must give one digest per executable. The conditions are:

clean:     no fault
slow:      a quarter of the workers runs for half of the time, and the quarter changes every 2 s
latency:   every link between workers has a round trip of 40 ms
capped:    every worker sends at most --link-megabytes per second
crash-1, crash-2: that many workers are killed in the second item epoch, whose time is reported

Prints the mean of a job's item epochs for each trial.
"""

from __future__ import annotations

import argparse
import contextlib
import functools
import http.client
import itertools
import json
import random
import re
import signal
import ssl
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil

sys.path += [
    str(Path(__file__).resolve().parents[1]),
    str(Path(__file__).resolve().parents[2] / "tests"),
]
from dsgd_cli import Cluster, run_json, start_cluster
from fault_stalls import read_configs, update_config
from support.partition_proxy import LinkShape, PartitionProxy

CONDITIONS = ["clean", "slow", "latency", "capped", "crash-1", "crash-2"]
ITEM_EPOCHS = (3, 5)  # Of a job of 6 epochs from random rows, in which pass N trains epoch N.
PAUSE_SECONDS = 0.01
SENT_BYTES_PATTERN = re.compile(r'dsgd_sent_bytes_total\{channel="(?:training|progress)"\} (\S+)')


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("variants", nargs="+", metavar="VARIANT")
    parser.add_argument("--input", default="synthetic:ratings=40000000")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=["clean"])
    parser.add_argument("--link-megabytes", type=float, default=10)
    parser.add_argument("--base-port", type=int, default=20000)
    return parser.parse_args()


def route_workers(directory: Path, proxy: PartitionProxy, shape: dict[str, Any]) -> None:
    configs = read_configs(directory)
    addresses = {name: configs[name]["address"] for name in configs if name.startswith("worker")}
    for source in addresses:
        peers = [name for name in addresses if name != source]
        routes = {addresses[peer]: proxy.add_route(source, peer, addresses[peer]) for peer in peers}
        update_config(directory, source, dial_addresses=routes)
        proxy.shape_sender(source, peers, LinkShape(**shape))


@contextlib.contextmanager
def throttle_workers(workers: list[psutil.Process]) -> Iterator[None]:
    is_stopping = threading.Event()

    def alternate_signals() -> None:
        while not is_stopping.is_set():
            slow_workers = random.Random(time.monotonic() // 2).sample(workers, len(workers) // 4)
            for number in (signal.SIGSTOP, signal.SIGCONT):
                for worker in slow_workers:
                    worker.send_signal(number)
                time.sleep(PAUSE_SECONDS)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()


def follow_passes(cluster: Cluster, job_id: str, last_index: int) -> Iterator[int]:
    """Yields the index of each pass of the job when the leader logs its start."""
    with contextlib.ExitStack() as cleanup:
        paths = (cluster.directory / "logs").glob("meta-*.log")
        logs = [cleanup.enter_context(path.open()) for path in paths]
        while True:
            for index in re.findall(
                rf"{job_id}: pass (\d+) starts", "".join(f.read() for f in logs)
            ):
                yield int(index)
                if int(index) == last_index:
                    return
            time.sleep(0.001)


def read_cpu_seconds(worker: psutil.Process) -> float:
    paths = Path(f"/proc/{worker.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_sent_bytes(cluster: Cluster, address: str) -> float:
    access = json.loads((cluster.directory / "cluster.json").read_text())
    context = ssl.create_default_context(cadata=access["ca_pem"])
    with contextlib.closing(http.client.HTTPSConnection(address, context=context)) as connection:
        connection.request(
            "GET", "/metrics", headers={"Authorization": f"Bearer {access['token']}"}
        )
        text = connection.getresponse().read().decode()
    return sum(map(float, SENT_BYTES_PATTERN.findall(text)))


def measure_job(cluster: Cluster, job: list[str], condition: str) -> tuple[str, dict[str, float]]:
    """Return the digest and the costs."""
    nodes = [n for n in cluster.run_json("cluster", "status")["nodes"] if n["role"] == "worker"]
    workers = [psutil.Process(node["pid"]) for node in nodes]
    configs = read_configs(cluster.directory)
    addresses = [configs[node["name"]]["http_address"] for node in nodes]
    victims = [0, 3][: int(condition[-1])] if condition.startswith("crash") else []
    samples = {}
    with contextlib.ExitStack() as cleanup:
        pool = cleanup.enter_context(ThreadPoolExecutor(len(workers)))
        job_id = cluster.run_json("submit", *job, "--model", "m", "--keep-versions", 1)["job_id"]
        for index in follow_passes(cluster, job_id, ITEM_EPOCHS[-1] + 1):
            samples[index] = {"seconds": time.monotonic()}
            if index == 1 and condition == "slow":
                cleanup.enter_context(throttle_workers(workers))
            if not victims:
                samples[index]["cpu_seconds"] = sum(map(read_cpu_seconds, workers))
                sent_bytes = pool.map(functools.partial(read_sent_bytes, cluster), addresses)
                samples[index]["megabytes"] = sum(sent_bytes) / 1e6
            elif index == ITEM_EPOCHS[0]:
                time.sleep((samples[2]["seconds"] - samples[1]["seconds"]) / 2)
                for victim in victims:
                    workers[victim].kill()
    status = cluster.run_json("job", "wait", job_id, "--progress", "none")
    for victim in victims:
        options = ("--directory", cluster.directory, nodes[victim]["name"])
        run_json(cluster.dsgd, "cluster", "restart-node", *options)
    epochs = ITEM_EPOCHS[:1] if victims else ITEM_EPOCHS
    costs = {
        name: statistics.mean(samples[index + 1][name] - samples[index][name] for index in epochs)
        for name in samples[1]
    }
    return status["digest"], costs | {"repeated": status["max_sub_epochs_repeated"]}


def measure_variant(arguments: argparse.Namespace, variant: str, condition: str) -> Any:
    executable, *options = variant.split()
    dsgd = Path(executable)
    job = [arguments.input, "--objective=plays", "--epochs=6", "--initialization=random", *options]
    shapes: dict[str, dict[str, Any]] = {
        "latency": {"delay_seconds": 0.02},
        "capped": {"bytes_per_second": arguments.link_megabytes * 1e6},
    }
    with tempfile.TemporaryDirectory() as parent, contextlib.closing(PartitionProxy()) as proxy:
        directory = Path(parent) / "cluster"
        size = ("--workers", arguments.workers, "--threads", 1, "--meta-nodes", 1)
        start = ("cluster", "start", "--directory", directory, "--base-port", arguments.base_port)
        run_json(dsgd, *start, *size, "--configure-only")
        if condition in shapes:
            route_workers(directory, proxy, shapes[condition])
        with start_cluster(dsgd, directory) as cluster:
            return measure_job(cluster, job, condition)


def main() -> None:
    arguments = parse_arguments()
    digests: dict[str, str] = {}
    runs = itertools.product(arguments.conditions, range(arguments.trials), arguments.variants)
    for condition, _, variant in runs:
        digest, costs = measure_variant(arguments, variant, condition)
        if digests.setdefault(variant.split()[0], digest) != digest:
            sys.exit(f"{variant} gives another digest under {condition}")
        rounded_costs = {name: round(value, 2) for name, value in costs.items()}
        print(arguments.workers, condition, variant, json.dumps(rounded_costs), flush=True)


if __name__ == "__main__":
    main()
