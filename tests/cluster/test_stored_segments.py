"""Segments on the workers' disks replace the input after a restart, and ingest in a later job."""

import contextlib
import mmap
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from support.local_cluster import build_preload_library, run_dsgd_json, wait_until
from support.ratings import create_ratings
from support.stalled_write import stall_write

LONG_JOB = ["--rank=8", "--grid-size=10", "--epochs=600", "--validation-fraction=0.1"]


def write_input(directory):
    path = directory / "input.csv"
    create_ratings("ratings")[0].to_csv(path, index=False)
    wait_for_distinct_change_time(path)
    return path


def wait_for_distinct_change_time(path):
    """Segments of a file that may still change within its timestamp's resolution are not reused."""
    wait_until(lambda: time.time() > path.stat().st_ctime + 0.05)


def train_locally(path, *options):
    output_options = ["--output", path.parent / "expected", "--overwrite"]
    return run_dsgd_json("train", path, *options, *output_options)["digest"]


def submit(cluster, path, *options):
    return cluster.run_json("submit", path, "--model=m", "--wait", *options)


def list_segment_files(cluster, name, pattern="*"):
    return list((cluster.get_data_directory(name) / "segments").glob(pattern))


def start_job_and_delete_its_input(cluster, path, *options):
    """Returns the job id, once every replica has stored its segment and an epoch has committed."""
    job_id = cluster.run_json("submit", path, "--model=m", *LONG_JOB, *options)["job_id"]

    def is_stored():
        status = cluster.run_json("job", "status", job_id)
        return status.get("stored_segment_copies") == 3 and status["epochs_committed"] > 5

    wait_until(is_stored, interval=0)
    path.unlink()
    return job_id


@pytest.mark.parametrize("checkpoint_interval", [0, 1000])
def test_a_job_survives_a_restart_of_every_node_without_its_input(
    start_cluster, tmp_path, checkpoint_interval
):
    cluster = start_cluster(5, "--meta-nodes", 1)
    path = write_input(tmp_path)
    submit(cluster, path, "--rank=8", "--epochs=2", "--validation-fraction=0.05")
    cluster.run("model", "export", "m", "--output", tmp_path / "warm")
    expected = train_locally(path, *LONG_JOB, "--warm-start", tmp_path / "warm")
    options = ["--warm-start=m", "--max-regression=100", "--checkpoint-interval"]
    job_id = start_job_and_delete_its_input(cluster, path, *options, checkpoint_interval)
    if checkpoint_interval == 0:
        wait_until(lambda: cluster.run_json("job", "status", job_id)["checkpoint_epoch"] > 0)
    cluster.kill(*cluster.list_nodes())
    # One disk is lost, and every segment on another is damaged.
    cluster.kill("worker-1", wipe=True)
    for part in list_segment_files(cluster, "worker-2", "*.0"):
        part.write_bytes(part.read_bytes()[:-1] + b"?")
    cluster.start()
    status = cluster.run_json("job", "wait", job_id)
    assert (status["digest"], status["skipped_ingest"]) == (expected, True)
    assert "does not match its digest" in cluster.read_log("worker-2")


@pytest.mark.parametrize("is_warm_start", [False, True])
def test_plays_resume_a_checkpoint_after_another_ingest(start_cluster, tmp_path, is_warm_start):
    cluster = start_cluster(3, "--meta-nodes", 1)
    path = write_input(tmp_path)
    job = ["--rank=8", "--grid-size=10", "--epochs=300", "--objective=plays"]
    options, local_options = ["--model=m", "--checkpoint-interval=0"], []
    if is_warm_start:
        submit(cluster, path, "--rank=8", "--epochs=2", "--objective=plays")
        cluster.run("model", "export", "m", "--output", tmp_path / "warm")
        options.append("--warm-start=m")
        local_options = ["--warm-start", tmp_path / "warm"]
    job_id = cluster.run_json("submit", path, *job, *options)["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", job_id)["checkpoint_epoch"] > 0)
    cluster.kill(*cluster.list_nodes())
    for name in cluster.list_nodes("worker"):
        shutil.rmtree(cluster.get_data_directory(name) / "segments")
    cluster.start()
    status = cluster.run_json("job", "wait", job_id)
    assert status["digest"] == train_locally(path, *job, *local_options)
    epochs = cluster.run_json("job", "ledger", job_id)["epochs"]
    assert epochs[0]["attempt"] < epochs[-1]["attempt"]


def test_a_job_without_input_waits_for_the_workers_that_have_its_segments(start_cluster, tmp_path):
    cluster = start_cluster(5, "--meta-nodes", 1)
    path = write_input(tmp_path)
    expected = train_locally(path, *LONG_JOB)
    job_id = start_job_and_delete_its_input(cluster, path)
    names = cluster.list_workers()
    cluster.kill(*names[:3])
    wait_until(
        lambda: "segments" in cluster.run_json("job", "status", job_id).get("waiting_reason", "")
    )
    cluster.restart_node(names[1])
    status = cluster.run_json("job", "wait", job_id)
    assert (status["digest"], status["skipped_ingest"]) == (expected, True)


def test_a_job_without_input_loads_the_segments_of_draining_workers(start_cluster, tmp_path):
    cluster = start_cluster(5, "--meta-nodes", 1)
    path = write_input(tmp_path)
    expected = train_locally(path, *LONG_JOB)
    job_id = start_job_and_delete_its_input(cluster, path)
    names = cluster.list_workers()[:3]
    cluster.kill(*names)

    def lacks_segments():
        return "segments" in cluster.run_json("job", "status", job_id).get("waiting_reason", "")

    wait_until(lacks_segments)
    for name in names:
        cluster.run("cluster", "drain", name)
        cluster.restart_node(name)
    wait_until(lambda: not lacks_segments(), "the stored segments")
    status = cluster.run_json("job", "wait", job_id)
    assert (status["digest"], status["skipped_ingest"]) == (expected, True)


def test_a_drain_waits_while_a_job_lacks_stored_segments(start_cluster, tmp_path):
    cluster = start_cluster(5, "--meta-nodes", 1)
    path = write_input(tmp_path)
    job_id = start_job_and_delete_its_input(cluster, path, "--checkpoint-interval=1000")
    # The first one's return leaves a segment that only the other three have.
    draining_name, *late_names = cluster.list_workers()[:4]
    cluster.kill(draining_name, *late_names)
    wait_until(
        lambda: "segments" in cluster.run_json("job", "status", job_id).get("waiting_reason", "")
    )
    cluster.run("cluster", "drain", draining_name)
    cluster.restart_node(draining_name)

    def get_state():
        nodes = cluster.run_json("cluster", "status")["nodes"]
        return next(node["state"] for node in nodes if node["name"] == draining_name)

    wait_until(lambda: get_state() in ("draining", "drained"))
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert get_state() == "draining"
    for name in late_names:
        cluster.restart_node(name)
    wait_until(lambda: get_state() == "drained")
    cluster.kill(draining_name)
    assert cluster.run_json("job", "wait", job_id)["skipped_ingest"]


def test_a_later_job_skips_ingest_only_for_the_same_content_and_options(start_cluster, tmp_path):
    cluster = start_cluster(4, "--meta-nodes", 1)
    path = write_input(tmp_path)

    def check_job(*options, skips_ingest, submit_options=()):
        status = submit(cluster, path, "--epochs=2", *options, *submit_options)
        assert status["skipped_ingest"] == skips_ingest
        assert status["digest"] == train_locally(path, "--epochs=2", *options)

    check_job(skips_ingest=False)
    check_job("--rank=16", "--regularization=0.3", skips_ingest=True)
    check_job(skips_ingest=False, submit_options=["--force-ingest"])
    check_job("--seed=5", skips_ingest=False)
    check_job("--validation-fraction=0.1", skips_ingest=False)
    check_job(skips_ingest=True)

    original = path.stat()
    text = path.read_text()
    path.write_text(text[:-2] + ("7" if text[-2] != "7" else "8") + "\n")
    os.utime(path, ns=(original.st_atime_ns, original.st_mtime_ns))
    assert path.stat().st_size == original.st_size
    wait_for_distinct_change_time(path)
    check_job(skips_ingest=False)
    check_job(skips_ingest=True)

    cluster.worker_count = 5
    cluster.start()
    check_job(skips_ingest=False)
    path.unlink()
    assert (
        "input.csv"
        in cluster.run_json("submit", path, "--model=m", "--wait", expected_exit_code=1)["error"]
    )


def test_the_attributes_of_a_network_mount_allow_no_reuse(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", build_preload_library("network_mount", tmp_path))
    cluster = start_cluster(1, "--meta-nodes", 1)
    path = write_input(tmp_path)
    submit(cluster, path, "--epochs=2")
    wait_until(lambda: list_segment_files(cluster, "worker-0", "*.segment"))
    assert not submit(cluster, path, "--epochs=2")["skipped_ingest"]


def test_a_cache_of_zero_bytes_stores_nothing(start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 1)
    submit(cluster, "synthetic:ratings=10000")
    wait_until(lambda: list_segment_files(cluster, "worker-0", "*.segment"))
    cluster.update_config("worker-0", segment_cache_bytes=0)
    cluster.restart_node("worker-0")
    for _ in range(2):
        assert not submit(cluster, "synthetic:ratings=10000")["skipped_ingest"]
    assert not list_segment_files(cluster, "worker-0")


def test_deleting_a_model_deletes_its_segments_on_every_worker(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    workers, rows = cluster.list_workers(), create_ratings()[0]

    def count_files(name, model):
        """Counts the worker's segment files and blobs that hold a user id of `model`."""
        file_count = 0
        for path in cluster.get_data_directory(name).glob("*/*"):
            with contextlib.suppress(FileNotFoundError):
                file_count += f"{model}-user".encode() in path.read_bytes()
        return file_count

    def train_model(model):
        return cluster.run_json("submit", tmp_path / f"{model}.csv", "--model", model, "--wait")

    def wait_for_segments(count):
        wait_until(lambda: len(list(cluster.directory.glob("*/segments/*.segment"))) == count)

    for model, segment_count in (("kept", 9), ("deleted", 18)):
        path = tmp_path / f"{model}.csv"
        rows.assign(user_id=f"{model}-user" + rows.user_id.astype(str)).to_csv(path, index=False)
        wait_for_distinct_change_time(path)
        train_model(model)
        wait_for_segments(segment_count)
    cluster.kill(workers[0])
    cluster.run("model", "delete", "deleted", "--all")
    wait_until(lambda: not any(count_files(name, "deleted") for name in workers[1:]))
    assert count_files(workers[0], "deleted") > 0
    cluster.kill("meta-0")
    cluster.start()
    wait_until(lambda: count_files(workers[0], "deleted") == 0)
    wait_for_segments(9)
    assert train_model("kept")["skipped_ingest"]


def test_a_later_job_skips_the_ingest_on_hosts_with_several_workers(start_cluster, tmp_path):
    cluster = start_cluster(6, "--meta-nodes", 1, "--threads", 1)
    for index, name in enumerate(cluster.list_nodes("worker")):
        cluster.update_config(name, failure_domain=f"host-{index // 2}")
    cluster.stop()
    cluster.start()
    path = write_input(tmp_path)
    first, second = (submit(cluster, path, *LONG_JOB) for _ in range(2))
    assert not first["skipped_ingest"] and second["skipped_ingest"]
    assert first["digest"] == second["digest"]
    assert not submit(cluster, path, *LONG_JOB, "--force-ingest")["skipped_ingest"]


@contextlib.contextmanager
def create_directory(kind, tmp_path):
    if kind != "disk" and not os.access("/dev/shm", os.W_OK):
        pytest.skip("/dev/shm is not writable")
    with tempfile.TemporaryDirectory(dir=tmp_path if kind == "disk" else "/dev/shm") as directory:
        if kind != "overlay":
            yield directory
            return
        layers = {name: tempfile.mkdtemp(dir=directory) for name in ("lower", "upper", "work")}
        options = ",".join(f"{name}dir={path}" for name, path in layers.items())
        target = tempfile.mkdtemp(dir=tmp_path)
        if subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", target]).returncode:
            pytest.skip("mounting an overlay needs root")
        try:
            yield target
        finally:
            subprocess.run(["umount", "--lazy", target], check=True)


@pytest.mark.parametrize("kind", ["disk", "tmpfs", "overlay"])
def test_an_edit_through_a_shared_mapping_is_ingested(start_cluster, tmp_path, kind):
    cluster = start_cluster(3, "--meta-nodes", 1)
    options = ["--rank=8", "--epochs=2"]
    with create_directory(kind, tmp_path) as directory:
        path = write_input(Path(directory))
        with path.open("a") as file:
            file.write("1,1,3\n")
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[-2] = ord("1")  # The page is now dirty, so a further store changes no time.
            wait_for_distinct_change_time(path)
            old_digest = submit(cluster, path, *options)["digest"]
            wait_until(lambda: submit(cluster, path, *options)["skipped_ingest"], "segment reuse")
            mapping[-2] = ord("5")
        wait_for_distinct_change_time(path)
        assert (
            submit(cluster, path, *options)["digest"] == train_locally(path, *options) != old_digest
        )


def test_a_listing_waits_for_a_write_in_place(start_cluster, tmp_path):
    """The write has set the file's times, and stalls between two pages until it is resumed."""
    cluster = start_cluster(3, "--meta-nodes", 1)
    options = ["--rank=8", "--epochs=2"]
    path = tmp_path / "input.csv"
    old_text, new_text = (
        "".join(f"{100 + row % 97},{100 + row % 89},{(row + shift) % 5}\n" for row in range(9000))
        for shift in (0, 1)
    )
    path.write_text(old_text)
    with stall_write(path, new_text.encode(), offset=65536):
        wait_for_distinct_change_time(path)
        job_id = cluster.run_json("submit", path, "--model=m", *options)["job_id"]
        time.sleep(3)  # A listing that does not wait reads the mixed rows meanwhile.
    cluster.run("job", "wait", job_id)
    assert submit(cluster, path, *options)["digest"] == train_locally(path, *options)
