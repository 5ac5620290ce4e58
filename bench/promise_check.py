#!/usr/bin/env python3
"""Check docs/promises.md on real processes, under random faults and client load.

Clients submit, export, publish, import, delete and read published directories. Each round waits for
a phase of a job or transfer, and then fails up to two nodes or hosts, cuts off a minority or kills
every node. It ends when the cluster reports its recovery, which the copies on the disks and the
replicas in the traces must confirm. At the end, every reply, ledger and trace is checked. The seed
determines the faults, but not their timing relative to the jobs.

Prints a summary as JSON. After a violation it exits with code 1 and keeps the cluster's directory.
DSGD_BINARY selects the executable (default: build/release/dsgd).
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import random
import re
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any

import psutil

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from support.fault_scenario import FaultScenario
from support.history import MODEL, train_reference
from support.local_cluster import LocalCluster, has_exited, wait_until
from support.progress_trace import count_repeated_sub_epochs
from support.transfer_clients import TransferClients
from support.visit_trace import group_by_epoch

COPY_COUNT = 3  # Of a shard, and of a segment.
MIN_STRIPED_BYTES = 128 << 10
MAX_TRAINING_SECONDS_AFTER_PARTITION = 4  # The lease of 3 s, and blocks that had started.
PROCESS_FAULTS = ["kill", "kill and wipe", "pause", "terminate"]
NODE_FAULTS = [*PROCESS_FAULTS, "partition", "outbound partition"]
WORKER_FAULTS = [*NODE_FAULTS, "inbound partition", "broken link", "partition from meta nodes"]
UNPROXIED_WORKER_FAULTS = [*PROCESS_FAULTS, "partition from meta nodes"]
PHASES = [
    "ingesting",
    "initializing",
    "training",
    "repairing",
    "committing",
    "publishing",
    "importing",
]
PHASE_TIMEOUT_SECONDS = 6
MAX_WORKERS_WITHOUT_RELAYS = 32
MAX_PROXIED_WORKER_PAIRS = 125
INPUT = "synthetic:ratings=2000000,ratings_per_item=80,seed=1"
CORE_INPUT = "synthetic:ratings=3000000,ratings_per_user=40,ratings_per_item=50,seed=1"
# With 11 workers, the rows of each stripe exceed a huge page.
SPARSE_INPUT = "synthetic:ratings=1500000,ratings_per_user=25,ratings_per_item=25,seed=1"
MAX_IDLE_WORKER_BYTES = 48 << 20

Job = tuple[str, ...]  # Training arguments.


def describe_jobs(worker_count: int, *specifications: tuple[int, str]) -> list[Job]:
    """Each specification has the stripes in excess of `worker_count`, and the other arguments."""
    return [
        (*arguments.split(), f"--grid-size={worker_count + extra_stripe_count}")
        for extra_stripe_count, arguments in specifications
    ]


def describe_large_jobs(worker_count: int) -> list[Job]:
    return describe_jobs(
        worker_count,
        (9, f"{INPUT} --epochs=6"),
        (7, f"{CORE_INPUT} --rank=64 --initialization=core --objective=plays"),
        (12, f"{INPUT} --epochs=4 --objective=plays --validation-fraction=0.02"),
        (1, f"{INPUT} --epochs=6 --item-precision=compact --seed=1"),
        (3, f"{CORE_INPUT} --rank=64 --initialization=core --validation-fraction=0.02 --refit"),
        (20, f"{INPUT} --epochs=5 --validation-fraction=0.05 --early-stopping=2"),
        (5, f"{INPUT} --epochs=2 --objective=plays --validation-fraction=0.05 --refit"),
        (1, f"{SPARSE_INPUT} --epochs=3"),
    )


def describe_published_jobs(worker_count: int) -> list[Job]:
    job = "synthetic:ratings=200000,seed=2 --rank=16 --epochs=2"
    return describe_jobs(
        worker_count,
        (2, job),
        (2, f"{job} --learning-rate=0.02 --validation-fraction=0.1"),
        (5, f"{job} --objective=plays --validation-fraction=0.1 --refit"),
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration", type=float, default=150, help="seconds of faults")
    parser.add_argument("--workers", type=int, default=11, help="heartbeat relays need at least 33")
    parser.add_argument(
        "--workers-per-host", type=int, default=1, help="above 1, whole hosts fail too"
    )
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    return parser.parse_args()


def log_message(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)


class RandomFaults:
    """Injects rounds of faults, and checks P5 on the nodes that it cuts off."""

    def __init__(self, scenario: FaultScenario, transfers: TransferClients, seed: int) -> None:
        self.cluster = scenario.cluster
        self.transfers = transfers
        self.random = random.Random(seed)
        self.counts: Counter[str] = Counter()
        self.recovery_seconds: list[float] = []
        # The start and end of each status request whose reply reported a recovery.
        self.recovery_reports: list[tuple[float, float]] = []
        self.checked_shard_count = 0
        self.refused_request_count = 0
        self.silent_intervals: list[tuple[str, float, float]] = []  # Worker, start and end.
        self.phase_counts: Counter[str] = Counter()  # Of the phases at each round's first fault.
        self.restarted_job_ids: set[str] = set()
        self._worker_hosts = {
            name: self.cluster.read_config(name)["failure_domain"]
            for name in self.cluster.list_nodes("worker")
        }
        self._partition_times: dict[str, float] = {}
        self._terminated_processes: list[psutil.Process] = []

    def run_round(self) -> None:
        leader = self.cluster.get_leader()
        faults = self._draw_faults(leader)
        self._wait_for_rare_phase(leader)
        if self.random.random() < 0.06:
            self._restart_all_nodes()
            return
        self._inject_fault(*faults[0])
        if self.random.random() < 0.3 and len(faults) == 2:
            # The second fault hits while the first node's replicas are being rebuilt.
            self._wait_for_phases(leader, {"repairing"})
        for name, fault in faults[1:]:
            time.sleep(self.random.choice([0, 0, 0.3, 1.1, 2]))
            self._inject_fault(name, fault)
        time.sleep(self.random.choice([0.3, 1.5, 3, 6]))
        self._check_minority()
        self._recover_nodes()
        time.sleep(self.random.uniform(0.5, 3))

    def _list_phases(self, leader: str) -> set[str]:
        phases = set()
        code, body = self.cluster.request(leader, "/v1/jobs", timeout=1)
        for job in json.loads(body) if code == 200 else []:
            passes = [job.get(f"initialization_passes_{key}") for key in ("planned", "committed")]
            phases.add(job["state"] if passes[0] == passes[1] else "initializing")
        if "training" in phases:
            body = self.cluster.request(leader, "/v1/cluster", timeout=1)[1]
            if json.loads(body).get("under_replicated"):
                phases.add("repairing")
        if self.transfers.is_publishing():
            phases.add("publishing")
        if self.transfers.is_importing:
            phases.add("importing")
        return phases & set(PHASES)

    def _wait_for_rare_phase(self, leader: str) -> None:
        self._wait_for_phases(leader, set(sorted(PHASES, key=self.phase_counts.__getitem__)[:3]))

    def _wait_for_phases(self, leader: str, expected_phases: set[str]) -> None:
        """Return in one of `expected_phases`, after a timeout, or if `leader` does not answer."""
        deadline = time.monotonic() + PHASE_TIMEOUT_SECONDS
        phases: set[str] = set()
        with contextlib.suppress(OSError):
            while not phases & expected_phases and time.monotonic() < deadline:
                time.sleep(0.05)
                phases = self._list_phases(leader)
        self.phase_counts.update(phases)

    def _restart_all_nodes(self) -> None:
        """Exceeds the two failures of P4, so the running job may repeat work."""
        log_message("all nodes: kill")
        self.counts["all nodes: kill"] += 1
        self.cluster.kill(*self.cluster.list_nodes())
        logs = "".join(self.cluster.read_log(name) for name in self.cluster.list_nodes("meta"))
        self.restarted_job_ids.add(max(re.findall(r"job (\S+): attempt \d+ starts", logs)))
        self.cluster.kill(*self.random.sample(self.cluster.list_nodes("worker"), 2), wipe=True)
        self._recover_nodes()

    def _draw_faults(self, leader: str) -> list[tuple[str, str]]:
        workers = self.cluster.list_nodes("worker")
        followers = [name for name in self.cluster.list_nodes("meta") if name != leader]
        follower = self.random.choice(followers)
        proxied_workers = [name for name in workers if name not in self.cluster.unproxied_workers]
        if self.random.random() < 0.12:
            fault = self.random.choice(["partition", "outbound partition"])
            return [
                (name, fault) for name in (leader, follower, *self._draw_neighbors(proxied_workers))
            ]
        hosts = sorted(set(self._worker_hosts.values()))
        if len(hosts) < len(workers) and self.random.random() < 0.6:
            names = self.random.sample(hosts, 2)
            names[1] = self.random.choice([names[1], names[1], leader])
            return [(name, self._draw_fault(name)) for name in names]
        workers = self.random.choice([workers, proxied_workers])
        neighbors = self._draw_neighbors(workers)
        pair = self.random.sample(workers, 2)
        names = self.random.choice(
            [neighbors, neighbors, neighbors, pair, [leader, pair[0]], [leader, follower]]
        )
        return [(name, self._draw_fault(name)) for name in self.random.sample(names, 2)]

    def _draw_neighbors(self, workers: list[str]) -> list[str]:
        index = self.random.randrange(len(workers))
        return [workers[index], workers[index - self.random.choice([1, 2])]]

    def _draw_fault(self, name: str) -> str:
        if name.startswith("host"):
            return self.random.choice(PROCESS_FAULTS)
        if name in self.cluster.unproxied_workers:
            return self.random.choice(UNPROXIED_WORKER_FAULTS)
        return self.random.choice(WORKER_FAULTS if name.startswith("worker") else NODE_FAULTS)

    def _inject_fault(self, name: str, fault: str) -> None:
        log_message(f"{name}: {fault}")
        self.counts[f"{name.split('-')[0]}: {fault}"] += 1
        names = [worker for worker, host in self._worker_hosts.items() if host == name] or [name]
        if fault.startswith("kill"):
            self.cluster.kill(*names, wipe=fault == "kill and wipe")
        elif fault == "terminate":
            for process in map(self.cluster.get_process, names):
                process.terminate()
                self._terminated_processes.append(process)
        elif fault == "pause":
            self.cluster.pause(*names)
        elif fault == "partition from meta nodes":
            self.cluster.partition([name], self.cluster.list_nodes("meta"))
        elif fault == "broken link":
            workers = self.cluster.list_nodes("worker")
            self.cluster.partition([name], [workers[workers.index(name) - 1]], one_way=True)
        else:
            if fault == "inbound partition":
                others = [other for other in self.cluster.list_nodes() if other != name]
                self.cluster.partition(others, [name], one_way=True)
            else:
                self.cluster.partition([name], one_way=fault == "outbound partition")
            self._partition_times[name] = time.time()

    def _check_minority(self) -> None:
        job = {"model": "minority", "input": {"inputs": ["synthetic:ratings=1000"]}}
        requests = [
            (name, path, body)
            for name in self._partition_times
            if name.startswith("meta")
            for path, body in [("/v1/jobs", job), (f"/v1/models/{MODEL}/versions", None)]
        ]
        with ThreadPoolExecutor() as pool:
            for code, reply in pool.map(lambda request: self.cluster.request(*request), requests):
                assert code >= 300, f"P5: a meta node that is cut off answered {code}: {reply}"
                self.refused_request_count += 1
        for name, start_time in self._partition_times.items():
            start_time += MAX_TRAINING_SECONDS_AFTER_PARTITION
            if name.startswith("worker") and start_time < time.time():
                self.silent_intervals.append((name, start_time, time.time()))
        self._partition_times.clear()

    def _recover_nodes(self) -> None:
        start_time = time.monotonic()
        self.cluster.heal(reset_connections=self.random.random() < 0.5)
        self.cluster.resume(*self.cluster.list_nodes())
        wait_until(lambda: all(map(has_exited, self._terminated_processes)), "exits after SIGTERM")
        self._terminated_processes.clear()
        self.cluster.start()
        wait_until(self._is_recovered, "the cluster to recover", interval=0.3)
        self.recovery_seconds.append(time.monotonic() - start_time)
        log_message(f"recovered in {self.recovery_seconds[-1]:.1f} s")

    def _is_recovered(self) -> bool:
        start_time = time.time()
        status = self.cluster.run_json("cluster", "status", "--cluster-timeout", 120)
        live_names = {node["name"] for node in status["nodes"] if node["state"] == "live"}
        if status["under_replicated"] > 0 or live_names != set(self.cluster.list_nodes()):
            return False
        self.recovery_reports.append((start_time, time.time()))
        self._check_copies(next(node["name"] for node in status["nodes"] if node["is_leader"]))
        return True

    def _check_copies(self, leader: str) -> None:
        """Count the files of each version that exists both before and after the listing."""
        shards = self._list_shards(leader)
        copy_counts = Counter(path.stem for path in self.cluster.directory.glob("*/blobs/*.blob"))
        for version, digest in shards & self._list_shards(leader):
            count = copy_counts[digest]
            assert count >= COPY_COUNT, f"P4: shard {digest} of {version} has {count} copies"
            self.checked_shard_count += 1

    def _list_shards(self, leader: str) -> set[tuple[str, str]]:
        """Return each shard's version and digest. It omits the versions that get an error reply."""

        def fetch_json(path: str) -> Any:
            code, body = self.cluster.request(leader, f"/v1/models{path}")
            return json.loads(body) if code == 200 else {}

        paths = [
            f"/{model['name']}/versions/{version['version']}"
            for model in fetch_json("")
            for version in fetch_json(f"/{model['name']}/versions")
        ]
        return {
            (path, shard["digest"])
            for path in paths
            for shard in fetch_json(path).get("shards", [])
        }


def check_replicas(events: list[dict[str, Any]], reports: list[tuple[float, float]]) -> int:
    """Count the replicas in each placement that was reported as recovered and ran a whole pass.

    Returns the number of those placements.
    """
    generations = defaultdict(list)
    pass_start_times: dict[tuple[str, int], float] = {}
    for event in sorted(events, key=lambda event: event["time"]):
        generations[str(event["run"]), event["generation"]].append(event)
        pass_start_times.setdefault((str(event["run"]), event["pass"]), event["time"])
    checked_count = 0
    for (run, generation), group in generations.items():
        passes = {event["pass"] for event in group}
        is_reported = any(
            group[0]["time"] < start_time and end_time < pass_start_times[run, max(passes)]
            for start_time, end_time in reports
        )
        if not is_reported or len(passes) < 3:
            continue
        replicas = {(event["segment"], event["worker"]) for event in group}
        counts = Counter(segment for segment, _ in replicas)
        assert min(counts.values()) >= COPY_COUNT, (
            f"P4: generation {generation} of {group[0]['job_id']} has the replica counts {counts}"
        )
        checked_count += 1
    return checked_count


def count_sent_bytes(cluster: LocalCluster) -> Counter[str]:
    """Return the bytes that all workers have sent, by channel."""
    byte_counts: Counter[str] = Counter()
    for name in cluster.list_nodes("worker"):
        metrics = cluster.request(name, "/metrics")[1].decode()
        for channel, count in re.findall(
            r'dsgd_sent_bytes_total\{channel="(\w+)"\} (\S+)', metrics
        ):
            byte_counts[channel] += int(float(count))
    return byte_counts


def check_clean_job(scenario: FaultScenario, arguments: Job) -> dict[str, int]:
    """Check P7 on a job without faults, and that its parcels are large enough to be striped."""
    job_id = scenario.submit(arguments)
    scenario.wait_for_pass(job_id, 2)
    initial_counts = count_sent_bytes(scenario.cluster)
    last_pass = scenario.trace.get_newest_pass(job_id)
    scenario.wait_for_pass(job_id, 5)
    byte_counts = count_sent_bytes(scenario.cluster) - initial_counts
    pass_count = scenario.trace.get_newest_pass(job_id) - last_pass + 1
    job = scenario.wait_for_job(job_id)
    events = scenario.trace.list_events(job_id)
    if len({event["generation"] for event in events}) == 1:
        assert byte_counts["ingest"] + byte_counts["repair"] < job["rating_count"] / 10, "P7"
    segment_count = len({event["segment"] for event in events})
    parcel_bytes = byte_counts["training"] // (pass_count * job["grid_size"] * segment_count)
    if segment_count <= MAX_WORKERS_WITHOUT_RELAYS:
        assert parcel_bytes > MIN_STRIPED_BYTES, f"parcels of {parcel_bytes} bytes are not striped"
    return {"bytes_per_segment_and_sub_epoch": parcel_bytes, **byte_counts}


def submit_large_jobs(
    scenario: FaultScenario, jobs: list[Job], is_stopping: threading.Event
) -> None:
    """Keep one job queued behind the running one. Repeated jobs can load stored segments."""
    running_job_id = None
    for index, job in enumerate(itertools.cycle(jobs)):
        options = ("--checkpoint-interval", 0) if index % 5 < 2 else ()
        for forces_ingest in (True, False) if index % 5 % 3 == 0 else (True,):
            if is_stopping.is_set():
                return
            job_id = scenario.submit(job, *options, forces_ingest=forces_ingest)
            if running_job_id:
                scenario.wait_for_job(running_job_id)
            running_job_id = job_id


def summarize_run(scenario: FaultScenario, faults: RandomFaults) -> dict[str, Any]:
    """Check P5 on the traces, and return the run's counts."""
    counts: Counter[str] = Counter()
    for job in scenario.cluster.run_json("job", "list"):
        events = scenario.trace.list_events(job["job_id"])
        owners = defaultdict(set)
        visit_events = scenario.trace.list_visit_events(job["job_id"])
        for event in events + visit_events:
            if event.get("is_owner"):
                owners[event["segment"]].add(event["pid"])
            for name, start_time, end_time in faults.silent_intervals:
                is_in_interval = event["worker"] == name and start_time < event["time"] < end_time
                assert not is_in_interval, f"P5: a worker trains while it is cut off: {event}"
        stripe_counts = [len(event["finished_steps"]) for event in events]
        counts["committed"] += 1
        counts["had_visits"] += bool(visit_events)
        counts["resumed_visits_from_a_cut"] += any(
            len({event["generation"] for event in epoch}) > 1
            for epoch in group_by_epoch(visit_events).values()
        )
        counts["checked_recovered_placements"] += check_replicas(events, faults.recovery_reports)
        counts["had_unequal_segments"] += max(stripe_counts) > min(stripe_counts) + 1
        counts["changed_an_owner"] += any(len(pids) > 1 for pids in owners.values())
        if job["job_id"] not in faults.restarted_job_ids:
            counts["repeated_a_sub_epoch"] += count_repeated_sub_epochs(events, job["grid_size"])
        counts["had_several_attempts"] += job["attempt"] > 1
        counts["skipped_ingest"] += scenario.get_job(job["job_id"]).get("skipped_ingest", False)
    logs = "".join(scenario.cluster.read_log(name) for name in scenario.cluster.list_nodes("meta"))
    counts["moved_an_ingest_slot"] = len(set(re.findall(r"job (\S+): \S+ takes over ingest", logs)))
    operations = scenario.history.operations
    return {
        "faults": dict(sorted(faults.counts.items())),
        "phases_at_faults": faults.phase_counts,
        "transfers": faults.transfers.counts,
        "max_recovery_seconds": round(max(faults.recovery_seconds, default=0), 1),
        "operations": Counter(operation.kind for operation in operations),
        "unavailable_operation_count": sum(operation.exit_code != 0 for operation in operations),
        "jobs": counts,
        "refused_minority_request_count": faults.refused_request_count,
        "checked_shard_count": faults.checked_shard_count,
        "checked_worker_partition_count": len(faults.silent_intervals),
    }


def configure_workers(cluster: LocalCluster, workers_per_host: int) -> None:
    """Workers with the same address and failure domain count as one host.

    Those of half the hosts have two threads, which makes the segments unequal.
    """
    cluster.configure()
    for index, name in enumerate(cluster.list_nodes("worker")):
        host_index = index // workers_per_host
        thread_count = 2 if host_index * workers_per_host < cluster.worker_count / 2 else 1
        cluster.update_config(name, failure_domain=f"host-{host_index}", thread_count=thread_count)


def get_max_worker_bytes(cluster: LocalCluster) -> int:
    """Return the largest resident anonymous memory of a worker."""
    usages = [cluster.get_process(name).memory_info() for name in cluster.list_nodes("worker")]
    return int(max(usage.rss - usage.shared for usage in usages))


def run_check(scenario: FaultScenario, seed: int, duration: float) -> dict[str, Any]:
    cluster = scenario.cluster
    jobs = describe_large_jobs(cluster.worker_count)
    is_stopping = threading.Event()
    transfers = TransferClients(
        cluster,
        cluster.directory.parent,
        describe_published_jobs(cluster.worker_count),
        is_stopping,
    )
    faults = RandomFaults(scenario, transfers, seed)
    with ThreadPoolExecutor(7) as pool:
        references = pool.submit(lambda: [train_reference(job) for job in jobs])
        scenario.start()
        clean_job = check_clean_job(scenario, jobs[0])
        log_message(f"job without faults: {clean_job}")
        shuffled_jobs = random.Random(seed).sample(jobs, len(jobs))
        publisher = pool.submit(transfers.run_publisher)
        wait_until(lambda: transfers.published_version >= 2 or publisher.done(), "two publications")
        clients = [
            publisher,
            pool.submit(submit_large_jobs, scenario, shuffled_jobs, is_stopping),
            pool.submit(transfers.run_republisher),
            pool.submit(transfers.run_importer),
            pool.submit(transfers.run_version_reader),
            pool.submit(transfers.run_table_reader),
        ]
        try:
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline and not any(client.done() for client in clients):
                faults.run_round()
        finally:
            is_stopping.set()
        for future in as_completed([*clients, references]):
            if error := future.exception():
                log_message(f"a client failed: {error!r}")
                raise error
    log_message("checking the history")
    last_job_id = cluster.run_json("job", "list")[-1]["job_id"]
    scenario.check_promises(last_job_id, interrupted_job_ids=faults.restarted_job_ids)
    summary = summarize_run(scenario, faults)
    transfers.check_deletion()
    wait_until(
        lambda: get_max_worker_bytes(cluster) < MAX_IDLE_WORKER_BYTES,
        "idle workers to release their memory",
    )
    summary["max_idle_worker_bytes"] = get_max_worker_bytes(cluster)
    return {"seed": seed, "clean_job": clean_job, **summary}


def main() -> None:
    arguments = parse_arguments()
    directory = Path(tempfile.mkdtemp(prefix="promise-check-", dir=arguments.directory))
    log_message(f"logs and traces are in {directory}")
    workers = [f"worker-{index}" for index in range(arguments.workers)]
    cluster = LocalCluster(
        directory / "cluster",
        len(workers),
        use_proxies=True,
        unproxied_workers=workers[max(3, MAX_PROXIED_WORKER_PAIRS // len(workers)) :],
    )
    scenario = FaultScenario(cluster, directory)
    try:
        configure_workers(cluster, arguments.workers_per_host)
        print(json.dumps(run_check(scenario, arguments.seed, arguments.duration), indent=2))
    finally:
        scenario.stop_clients()
        cluster.close()
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
