"""A local cluster with concurrent submitters and readers, into which a test injects faults."""

import contextlib
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

from support.history import MODEL, History, check_history, check_ledger, train_reference
from support.local_cluster import wait_until
from support.progress_trace import (
    ProgressTrace,
    check_single_owners,
    count_repeated_sub_epochs,
    count_unreplicated_sub_epochs,
    list_first_passes,
    list_replica_holders,
)
from support.visit_trace import check_repeated_blocks, check_single_trainers

SUBMITTER_COUNT = 2
READER_COUNT = 2


def describe_job(epoch_count=100, objective="ratings", rating_count=400_000, seed=0):
    """Returns training arguments."""
    return (
        *(f"synthetic:ratings={rating_count},seed=1", "--objective", objective, "--rank", 32),
        *("--grid-size", 18, "--epochs", epoch_count, "--seed", seed),
    )


def describe_small_job(seed):
    return describe_job(2, ("ratings", "plays")[seed % 2], rating_count=20_000, seed=seed)


class FaultScenario:
    """Starts `cluster` with traces, commits a first version and then runs the clients."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.trace = ProgressTrace(directory / "traces")
        self.trace.directory.mkdir()
        self.history = History(cluster, directory)
        self._request_indices = itertools.count()
        self._is_stopping = threading.Event()
        self._pool = ThreadPoolExecutor(SUBMITTER_COUNT + READER_COUNT)
        self._clients = []

    def start(self):
        self.start_nodes()
        self.wait_for_job(self.submit(describe_small_job(0)))
        self._clients += [self._pool.submit(self._run_submitter) for _ in range(SUBMITTER_COUNT)]
        self._clients += [self._pool.submit(self._run_reader) for _ in range(READER_COUNT)]

    def start_nodes(self):
        """Starts the nodes that are not running, new workers included."""
        self.cluster.configure()
        for name in self.cluster.list_nodes("worker"):
            self.cluster.update_config(name, trace_file=f"{self.trace.directory}/{name}.jsonl")
        self.cluster.start()

    def stop_clients(self):
        self._is_stopping.set()
        self._pool.shutdown()

    def create_request_id(self):
        return f"request-{next(self._request_indices)}"

    def submit(self, job, *options, forces_ingest=True):
        """Repeats one request until it is acknowledged, and returns the job id."""
        request_id = self.create_request_id()
        if forces_ingest:  # Faults are aimed at its ingest too.
            options = ("--force-ingest", *options)
        while (operation := self.history.submit(request_id, job, *options)).exit_code != 0:
            assert operation.exit_code == 3, operation
        return operation.reply["job_id"]

    def submit_behind_another_job(self, job, *options):
        """As `submit`, but the job stays queued until the caller has had time to watch it."""
        self.submit(describe_job(60))
        return self.submit(job, *options)

    def start_training(self, job=None, *options):
        """Submits a job and returns its id once it has trained a few passes."""
        job_id = self.submit(job or describe_job(), *options)
        self.wait_for_pass(job_id, 3)
        return job_id

    def get_job(self, job_id):
        return self.cluster.run_json("job", "status", job_id, "--cluster-timeout", 120)

    def get_node(self, name):
        nodes = self.cluster.run_json("cluster", "status", "--cluster-timeout", 120)["nodes"]
        return next((node for node in nodes if node["name"] == name), {})

    def wait_for_node_state(self, name, state):
        wait_until(lambda: self.get_node(name).get("state") == state, f"{name} to be {state}")

    def wait_for_pass(self, job_id, index):
        description = f"pass {index} of {job_id}"
        wait_until(lambda: self.trace.get_newest_pass(job_id) >= index, description, 300, 0.002)

    def wait_for_progress(self, job_id):
        """Returns once the coordinator has committed a pass that starts after this call."""
        self.wait_for_pass(job_id, self.trace.get_newest_pass(job_id) + 2)

    def count_replicas(self, job_id):
        """Returns the fewest workers that compute a segment in the next pass, by their traces."""
        pass_index = self.trace.get_newest_pass(job_id) + 1
        self.wait_for_pass(job_id, pass_index + 1)
        holders = list_replica_holders(self.trace.list_events(job_id), pass_index)
        return min(map(len, holders.values()))

    def wait_for_status(self, job_id, is_expected):
        """Returns within milliseconds of the first job status for which `is_expected` holds."""
        leader = self.cluster.get_leader()
        status = {"revision": 0}

        def poll_status():
            nonlocal leader, status
            path = f"/v1/jobs/{job_id}?wait_ms=1000&revision={status['revision']}"
            code, body = self.cluster.request(leader, path)
            if code != 200:
                leader = self.cluster.get_leader()
                return None
            status = json.loads(body)
            return status if is_expected(status) else None

        return wait_until(poll_status, f"a status of {job_id}", 300, interval=0)

    @contextlib.contextmanager
    def hold_state(self, job_id, state, sync_gate):
        """Yields the job's first status in `state`. The job cannot commit before the block ends."""
        status = self.wait_for_status(job_id, lambda status: status["state"] != "queued")
        if state != "committed":
            sync_gate.touch()
        if status["state"] != state:
            status = self.wait_for_status(
                job_id, lambda status: status["state"] in (state, "committed")
            )
        try:
            assert status["state"] == state
            yield status
        finally:
            sync_gate.unlink(missing_ok=True)

    def wait_for_job(self, job_id):
        return self.cluster.run_json("job", "wait", job_id, "--cluster-timeout", 120, timeout=400)

    def list_owners(self, job_id):
        """Returns the workers that owned a stripe in the job's last epoch."""
        stripes = self.cluster.run_json("job", "ledger", job_id)["epochs"][-1]["stripes"]
        return {span["owner"] for stripe in stripes for span in stripe["owners"]}

    def check_promises(self, job_id, restarted=False, untraced_worker=None, interrupted_job_ids=()):
        """Lets every job end, checks the whole history and returns the status of `job_id`.

        With `restarted`, that job is expected to resume from a checkpoint, so P4 does not apply.
        `untraced_worker` could not write its trace, so its lag as a standby is unknown.
        P4 does not apply to `interrupted_job_ids`, which had more than two failures. Of the jobs of
        other models than MODEL, only the ledgers and traces are checked.
        """
        status = self.wait_for_job(job_id)
        self.stop_clients()
        for client in self._clients:
            client.result()
        self.wait_for_job(self.cluster.run_json("job", "list")[-1]["job_id"])
        assert self.history.export_model().exit_code == 0
        jobs = self.cluster.run_json("job", "list")
        model_jobs = [job for job in jobs if job["model"] == MODEL]
        check_history(self.history, model_jobs, self.cluster.run_json("model", "versions", MODEL))
        for job in jobs:
            ledger = self.cluster.run_json("job", "ledger", job["job_id"])
            check_ledger(ledger, self.get_job(job["job_id"]))
            events = self.trace.list_events(job["job_id"])
            for event in events:
                event["standbys"] = [name for name in event["standbys"] if name != untraced_worker]
            check_single_owners(events)
            visit_events = self.trace.list_visit_events(job["job_id"])
            check_single_trainers(visit_events)
            if restarted and job["job_id"] == job_id:
                assert list_first_passes(events)[-1] > 0, "the job did not use its checkpoint"
            elif job["job_id"] not in interrupted_job_ids:
                assert list_first_passes(events) == [0], f"P4: {job} trained in several attempts"
                assert count_repeated_sub_epochs(events, job["grid_size"]) <= 1, f"P4: {job}"
                assert count_unreplicated_sub_epochs(events) <= 1, f"P4: {job}"
                assert job["max_sub_epochs_repeated"] <= 1, f"P4: {job}"
                if untraced_worker is None:
                    check_repeated_blocks(visit_events, ledger, job["grid_size"])
        for job in model_jobs:
            export = self.history.export_model("--version", job["version"])
            reference = train_reference(self.history.requests[job["request_id"]])
            assert export.exported_files == reference.files, f"P4, P6: {export}"
        return status

    def _run_submitter(self):
        # New jobs queue behind the job under test, so they get rarer; status requests do not.
        for round_index in itertools.count(1):
            request_id = self.create_request_id()
            job = describe_small_job(round_index % 4)
            for _ in range(round_index**2):
                if self._is_stopping.wait(0.3):
                    return
                operation = self.history.submit(request_id, job)
                if operation.exit_code == 0:
                    self.history.get_job_status(operation.reply["job_id"])

    def _run_reader(self):
        while not self._is_stopping.wait(0.3):
            self.history.list_versions()
            self.history.export_model("--threads", 2)
