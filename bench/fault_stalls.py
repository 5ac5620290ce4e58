#!/usr/bin/env python3
"""Measure what faults cost a job on a local cluster with default timeouts.

stalls:    the longest time for which a segment finishes no block, after a worker or the leader is
           killed or paused in mid-job.
straggler: the job's time while one worker is slow, over the clean time, for each of --cases:
             cpu:    it runs for 20 ms of every 100 ms
             pause:  it is paused for 1.3 s of every 2 s
             rate:   its link carries a quarter of the rate that clean training uses, each way
             delay:  its link has 20 ms of delay, each way
             stall:  1% of the chunks on its link, of up to 64 KiB, are delayed by 200 ms
           Its links pass through a proxy in the clean job too.
unequal:   an epoch's time if every other worker has half the threads, over the time that their
           total speed allows. That is derived from a cluster in which all have --threads.
overload:  evictions and changes of leader while the cluster shares 2 CPUs with busy processes.

Every job must give the digest of the clean job.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil
from dsgd_cli import Cluster, run_json, start_cluster

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from support.partition_proxy import LinkShape, PartitionProxy

SLOW_WORKER = "worker-3"
STRAGGLER_CASES = ["cpu", "pause", "rate", "delay", "stall"]
MODEL = "benchmark"
EVICTION_PATTERN = re.compile("has timed out|has a broken link|is being replaced")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("measurement", choices=["stalls", "straggler", "unequal", "overload"])
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--ratings", type=int, default=20_000_000)
    parser.add_argument("--epochs", type=int, default=20)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--threads", type=int, default=1, help="per worker")
    parser.add_argument("--trials", type=int, default=5)
    parser.add_argument("--cases", nargs="+", choices=STRAGGLER_CASES, default=STRAGGLER_CASES)
    parser.add_argument("--throttle-after-epochs", type=int, default=0, help="for `straggler`")
    parser.add_argument("--busy-processes", type=int, default=16, help="for `overload`")
    return parser.parse_args()


class Benchmark:
    """Runs one job repeatedly on a cluster, and checks its digest each time."""

    def __init__(
        self, cluster: Cluster, proxy: PartitionProxy, arguments: argparse.Namespace
    ) -> None:
        self.cluster = cluster
        self.proxy = proxy
        self.job = (f"synthetic:ratings={arguments.ratings}", "--epochs", arguments.epochs)
        self.digest = cluster.train_model(MODEL, *self.job)["digest"]

    def submit_job(self) -> str:
        options = ("--model", MODEL, "--keep-versions", 1, "--force-ingest")
        return str(self.cluster.run_json("submit", *self.job, *options)["job_id"])

    def wait_for_epochs(self, job_id: str, epoch_count: int) -> None:
        while self.cluster.run_json("job", "status", job_id)["epochs_committed"] < epoch_count:
            time.sleep(0.05)

    def wait_for_job(self, job_id: str) -> Any:
        status = self.cluster.run_json("job", "wait", job_id, "--progress", "none")
        if status["digest"] != self.digest:
            sys.exit(f"{job_id} has digest {status['digest']}, expected {self.digest}")
        return status

    def select_node(self, role: str, trial: int) -> Any:
        """Return the leader, or a different worker in each trial."""
        nodes = self.cluster.run_json("cluster", "status")["nodes"]
        if role == "leader":
            return next(node for node in nodes if node["is_leader"])
        workers = [node for node in nodes if node["role"] == "worker"]
        return workers[trial % len(workers)]

    def count_evictions(self) -> int:
        logs = (self.cluster.directory / "logs").glob("meta-*.log")
        return sum(len(EVICTION_PATTERN.findall(path.read_text())) for path in logs)


def summarize_values(values: list[float]) -> dict[str, object]:
    rounded = [round(value, 2) for value in values]
    return {"median": round(statistics.median(values), 2), "worst": max(rounded), "trials": rounded}


def read_configs(directory: Path) -> dict[str, Any]:
    paths = directory.glob("config/*/node.json")
    return {path.parent.name: json.loads(path.read_text()) for path in paths}


def update_config(directory: Path, name: str, **values: object) -> None:
    path = directory / "config" / name / "node.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | values))


def route_slow_worker(directory: Path, proxy: PartitionProxy) -> None:
    addresses = {name: config["address"] for name, config in read_configs(directory).items()}
    for source in addresses:
        dial_addresses = {
            address: proxy.add_route(source, target, address)
            for target, address in addresses.items()
            if source != target and SLOW_WORKER in (source, target)
        }
        update_config(directory, source, dial_addresses=dial_addresses)


def take_longest_stall(directory: Path, start_time: float) -> float:
    """Return the longest gap between a segment's blocks after `start_time`; empty the traces."""
    times = defaultdict(list)
    for path in directory.glob("config/worker-*/trace.jsonl"):
        for event in map(json.loads, path.read_text().splitlines()):
            if event["is_owner"]:
                times[event["segment"]].append(event["time"])
        path.write_text("")
    pairs = (pair for values in times.values() for pair in itertools.pairwise(sorted(values)))
    return float(max(end - start for start, end in pairs if end > start_time))


def measure_stall(benchmark: Benchmark, nodes: list[Any], number: signal.Signals) -> float:
    cluster = benchmark.cluster
    job_id = benchmark.submit_job()
    benchmark.wait_for_epochs(job_id, 2)
    processes = [psutil.Process(node["pid"]) for node in nodes]
    etcd_members = [child for process in processes for child in process.children()]
    start_time = time.time()
    for process in etcd_members + processes:
        process.send_signal(number)
    benchmark.wait_for_job(job_id)
    stall = take_longest_stall(cluster.directory, start_time)
    for node in nodes:
        options = ("--directory", cluster.directory, node["name"])
        run_json(cluster.dsgd, "cluster", "restart-node", *options)
    return stall


def measure_stalls(benchmark: Benchmark, arguments: argparse.Namespace) -> dict[str, list[float]]:
    faults = {
        "no_fault": ([], signal.SIGKILL),
        "killed_worker": (["worker"], signal.SIGKILL),
        "killed_leader": (["leader"], signal.SIGKILL),
        "paused_worker": (["worker"], signal.SIGSTOP),
        "paused_leader": (["leader"], signal.SIGSTOP),
        "two_killed_workers": (["worker", "worker"], signal.SIGKILL),
        "killed_leader_and_worker": (["leader", "worker"], signal.SIGKILL),
    }
    stalls = defaultdict(list)
    for trial, name in itertools.product(range(arguments.trials), faults):
        roles, number = faults[name]
        nodes = [benchmark.select_node(role, trial + index) for index, role in enumerate(roles)]
        stalls[f"{name}_seconds"].append(measure_stall(benchmark, nodes, number))
    return stalls


@contextlib.contextmanager
def throttle_process(pid: int, running_seconds: float, paused_seconds: float) -> Iterator[None]:
    is_stopping = threading.Event()

    def alternate_signals() -> None:
        while not is_stopping.wait(running_seconds):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(paused_seconds)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()


@contextlib.contextmanager
def shape_links(benchmark: Benchmark, **conditions: Any) -> Iterator[None]:
    peers = read_configs(benchmark.cluster.directory)
    shapes = LinkShape(**conditions), LinkShape(**conditions)
    benchmark.proxy.shape_node(SLOW_WORKER, peers, *shapes)
    yield
    benchmark.proxy.shape_node(SLOW_WORKER, peers, LinkShape(), LinkShape())


def slow_down_worker(
    benchmark: Benchmark, case: str, needed_rate: float
) -> contextlib.AbstractContextManager[None]:
    nodes = benchmark.cluster.run_json("cluster", "status")["nodes"]
    pid = next(node["pid"] for node in nodes if node["name"] == SLOW_WORKER)
    return {
        "cpu": throttle_process(pid, 0.02, 0.08),
        "pause": throttle_process(pid, 0.7, 1.3),
        "rate": shape_links(benchmark, bytes_per_second=needed_rate / 4),
        "delay": shape_links(benchmark, delay_seconds=0.02),
        "stall": shape_links(benchmark, stall_probability=0.01, stall_seconds=0.2),
    }[case]


def measure_straggler(
    benchmark: Benchmark, arguments: argparse.Namespace
) -> dict[str, list[float]]:
    results = defaultdict(list)
    for _, case in itertools.product(range(arguments.trials), arguments.cases):
        first_count = benchmark.count_evictions()
        clean = benchmark.wait_for_job(benchmark.submit_job())
        clean_count = benchmark.count_evictions()
        needed_rate = clean["training_bytes_sent"] / arguments.workers / clean["seconds"]["train"]
        job_id = benchmark.submit_job()
        benchmark.wait_for_epochs(job_id, arguments.throttle_after_epochs)
        with slow_down_worker(benchmark, case, needed_rate):
            slow = benchmark.wait_for_job(job_id)
        print(case, clean["seconds"], slow["seconds"], file=sys.stderr)
        results["clean_seconds"].append(clean["seconds"]["total"])
        results["clean_evictions"].append(clean_count - first_count)
        results[f"{case}_ratio"].append(slow["seconds"]["total"] / clean["seconds"]["total"])
        results[f"{case}_evictions"].append(benchmark.count_evictions() - clean_count)
        time.sleep(0.5)  # A paused worker starts a new session.
    return results


@contextlib.contextmanager
def start_paused_busy_processes(count: int) -> Iterator[list[subprocess.Popen[bytes]]]:
    with contextlib.ExitStack() as cleanup:
        processes = []
        for _ in range(count):
            # Each has its own session, as each node has: the scheduler may group by session.
            process = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            process.send_signal(signal.SIGSTOP)
            processes.append(process)
        yield processes


def measure_overload(benchmark: Benchmark, arguments: argparse.Namespace) -> dict[str, list[float]]:
    results: dict[str, list[float]] = defaultdict(list)
    for _ in range(arguments.trials):
        eviction_count = benchmark.count_evictions()
        term = benchmark.cluster.run_json("cluster", "status")["term"]
        with start_paused_busy_processes(arguments.busy_processes) as processes:
            job_id = benchmark.submit_job()
            benchmark.wait_for_epochs(job_id, 1)
            for process in processes:
                process.send_signal(signal.SIGCONT)
            status = benchmark.wait_for_job(job_id)
        results["seconds"].append(status["seconds"]["total"])
        results["restarts"].append(status["attempt"] - 1)
        results["evictions"].append(benchmark.count_evictions() - eviction_count)
        has_new_term = benchmark.cluster.run_json("cluster", "status")["term"] != term
        results["leader_changed"].append(int(has_new_term))
    return results


@contextlib.contextmanager
def start_benchmark(
    arguments: argparse.Namespace, slow_worker_count: int = 0
) -> Iterator[Benchmark]:
    with tempfile.TemporaryDirectory() as parent, contextlib.closing(PartitionProxy()) as proxy:
        directory = Path(parent) / "cluster"
        options = ("--directory", directory, "--workers", arguments.workers)
        threads = ("--threads", arguments.threads)
        run_json(arguments.dsgd, "cluster", "start", *options, *threads, "--configure-only")
        for index in range(slow_worker_count):
            update_config(directory, f"worker-{2 * index}", thread_count=arguments.threads // 2)
        if arguments.measurement == "stalls":
            for name in read_configs(directory):
                update_config(directory, name, trace_file="trace.jsonl")
        elif arguments.measurement == "straggler":
            route_slow_worker(directory, proxy)
        with start_cluster(arguments.dsgd, directory, "--workers", arguments.workers) as cluster:
            yield Benchmark(cluster, proxy, arguments)


def measure_unequal(benchmark: Benchmark, arguments: argparse.Namespace) -> dict[str, list[float]]:
    results = defaultdict(list)
    slow_count = arguments.workers // 2
    total_speed = 1 - slow_count / arguments.workers / 2
    with start_benchmark(arguments, slow_count) as unequal:
        if unequal.digest != benchmark.digest:
            sys.exit(f"unequal workers give digest {unequal.digest}, expected {benchmark.digest}")
        for _ in range(arguments.trials):
            equal_seconds, unequal_seconds = (
                each.wait_for_job(each.submit_job())["seconds"]["train"]
                for each in (benchmark, unequal)
            )
            results["equal_seconds"].append(equal_seconds)
            results["unequal_seconds"].append(unequal_seconds)
            results["ratio"].append(unequal_seconds / equal_seconds * total_speed)
    return results


def main() -> None:
    arguments = parse_arguments()
    measure = {
        "stalls": measure_stalls,
        "straggler": measure_straggler,
        "unequal": measure_unequal,
        "overload": measure_overload,
    }[arguments.measurement]
    if arguments.measurement == "overload":
        os.environ["DSGD_CLUSTER_TIMEOUT"] = "300"
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with start_benchmark(arguments) as benchmark:
        results = measure(benchmark, arguments)
    print(json.dumps({name: summarize_values(values) for name, values in results.items()}))


if __name__ == "__main__":
    main()
