"""Records what clients send and get back, and checks that record against docs/promises.md."""

import functools
import hashlib
import json
import shutil
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from support.local_cluster import run_dsgd_json
from support.ratings import read_files

MODEL = "nightly"
EXIT_UNAVAILABLE = 3


@dataclass(frozen=True)
class Operation:
    kind: str  # submit, status, versions or export.
    start_time: float
    end_time: float
    exit_code: int
    reply: object  # The printed JSON value, or the error message.
    request_id: str | None = None
    exported_files: dict | None = None  # None if no output directory appeared.


@dataclass(frozen=True)
class Reference:
    digest: str
    files: dict


def hash_files(directory):
    files = read_files(directory)
    return {path: hashlib.sha256(content).hexdigest() for path, content in files.items()}


@functools.cache
def train_reference(job):
    """Returns the result of the training arguments `job` in one process without faults."""
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory) / "model"
        status = run_dsgd_json("train", *job, "--threads", 2, "--output", output_directory)
        return Reference(status["digest"], hash_files(output_directory))


class History:
    """Runs CLI commands from any thread, and records each of them."""

    def __init__(self, cluster, export_directory):
        self.cluster = cluster
        self.export_directory = export_directory
        self.operations = []
        self.requests = {}  # The training arguments of each request id.

    def submit(self, request_id, job, *options):
        self.requests[request_id] = job
        arguments = ("submit", *job, *options, "--model", MODEL, "--request-id", request_id)
        arguments += ("--max-shrinkage", 1)  # Large and small jobs share the model.
        return self._record("submit", arguments, request_id=request_id)

    def get_job_status(self, job_id):
        return self._record("status", ("job", "status", job_id))

    def list_versions(self):
        return self._record("versions", ("model", "versions", MODEL))

    def export_model(self, *options):
        parent = Path(tempfile.mkdtemp(dir=self.export_directory))
        arguments = ("model", "export", MODEL, "--output", parent / "model", *options)
        operation = self._record("export", arguments, output_directory=parent / "model")
        shutil.rmtree(parent)
        return operation

    def _record(self, kind, arguments, request_id=None, output_directory=None):
        start_time = time.monotonic()
        result = self.cluster.run(*arguments, "--json", expected_exit_code=None)
        has_output = output_directory is not None and output_directory.exists()
        operation = Operation(
            kind,
            start_time,
            time.monotonic(),
            result.returncode,
            json.loads(result.stdout) if result.returncode == 0 else result.stderr,
            request_id,
            hash_files(output_directory) if has_output else None,
        )
        self.operations.append(operation)
        return operation


def check_history(history, jobs, versions):
    """`jobs` and `versions` are the cluster's lists after the last operation has ended."""
    for operation in history.operations:
        assert operation.exit_code in (0, EXIT_UNAVAILABLE), operation
        if operation.exit_code != 0:
            assert operation.exported_files is None, f"P2: a failed export left files: {operation}"
    replies = [operation for operation in history.operations if operation.exit_code == 0]
    _check_jobs(history.requests, replies, jobs)
    _check_versions(history.requests, replies, jobs, versions)
    _check_real_time_order(replies)


def _check_jobs(requests, replies, jobs):
    jobs_by_request = {job["request_id"]: job for job in jobs}
    assert len(jobs_by_request) == len(jobs), "P1: a request created two jobs"
    for job in jobs:
        assert job["state"] == "committed", f"P1: {job}"
        assert job["digest"] == train_reference(requests[job["request_id"]]).digest, f"P6: {job}"
    for operation in replies:
        if operation.kind not in ("submit", "status"):
            continue
        final = jobs_by_request.get(operation.request_id or operation.reply["request_id"])
        assert final and final["job_id"] == operation.reply["job_id"], f"P1: lost {operation}"
        assert operation.reply["state"] != "failed", f"P1: two final states: {operation}"
        assert operation.reply["version"] in (None, final["version"]), f"P2: {operation}"


def _drop_availability(versions):
    """Returns the committed fields. The others say whether a version's holders are running."""
    live_keys = ("availability", "availability_reason")
    return [{key: entry[key] for key in entry if key not in live_keys} for entry in versions]


def _check_versions(requests, replies, jobs, versions):
    numbers = [version["version"] for version in versions]
    assert numbers == sorted(set(numbers)), "P2: version numbers must increase"
    jobs_by_version = {job["version"]: job for job in jobs}
    assert len(jobs_by_version) == len(jobs), "P2: a version number was reused"
    assert {version["version"]: version["digest"] for version in versions} == {
        number: job["digest"] for number, job in jobs_by_version.items()
    }, "P2: versions and committed jobs differ"
    for operation in replies:
        if operation.kind == "versions":
            listed = _drop_availability(operation.reply)
            assert listed == _drop_availability(versions)[: len(listed)], f"P2: {operation}"
        elif operation.kind == "export":
            job = jobs_by_version[operation.reply["version"]]
            reference = train_reference(requests[job["request_id"]])
            assert operation.exported_files == reference.files, f"P2, P6: {operation}"


def _get_reported_version(operation):
    if operation.kind == "versions":
        return operation.reply[-1]["version"]
    return operation.reply["version"] or 0


def _check_real_time_order(replies):
    """A read of the newest version shows every version that was reported before it started."""
    for read in replies:
        if read.kind not in ("versions", "export"):
            continue
        earlier = [operation for operation in replies if operation.end_time < read.start_time]
        newest = max(map(_get_reported_version, earlier), default=0)
        assert _get_reported_version(read) >= newest, f"P2: version {newest} is hidden: {read}"


def count_epochs_before_refit(job):
    """A refit repeats the validated epochs. None of these jobs has a reason for another number."""
    has_refit = bool((job.get("dataset") or {}).get("refit"))
    assert has_refit or "epochs_before_refit" not in job, job
    if not has_refit or job["state"] != "committed":
        return job.get("epochs_before_refit", job["epochs_committed"])
    validated_count = job["epochs_before_refit"]
    refit_count = job.get("best_epoch") or validated_count
    assert refit_count > 0 and job["epochs_committed"] == validated_count + refit_count, job
    return validated_count


def check_ledger(ledger, job):
    """Asserts P3 for the output of `job ledger`."""
    size = job["grid_size"]
    passes = [entry["pass"] for entry in ledger.get("initialization", [])]
    assert passes == list(range(1, job.get("initialization_passes_committed", 0) + 1))
    epochs = ledger["epochs"]
    assert [epoch["epoch"] for epoch in epochs] == list(range(1, job["epochs_committed"] + 1))
    validated_count = count_epochs_before_refit(job)
    for epoch in epochs:
        dataset = job["dataset"]
        if epoch["epoch"] > validated_count:
            dataset = dataset["refit"]
        stripes = epoch["stripes"]
        assert [stripe["stripe"] for stripe in stripes] == list(range(size))
        assert sum(stripe["rating_count"] for stripe in stripes) == dataset["training_count"]
        for stripe in stripes:
            assert stripe["block_count"] == stripe["distinct_column_count"] == size, stripe
            next_sub_epoch = 0
            for span in stripe["owners"]:
                assert span["first_sub_epoch"] == next_sub_epoch, stripe
                next_sub_epoch += span["sub_epoch_count"]
            assert next_sub_epoch == size, stripe
