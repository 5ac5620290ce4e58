"""A worker that cannot read or hold the input costs a job no more than its crash would."""

import json
import os

import pytest
from support.local_cluster import build_preload_library, run_dsgd, run_dsgd_json
from support.ratings import create_ratings


def write_input(directory, prefix):
    directory.mkdir()
    ratings = create_ratings("ratings")[0]
    for index in range(8):
        ratings[index::8].to_parquet(directory / f"{prefix}-{index}.parquet")
    return directory


def break_reads(cluster, *names):
    environment = os.environ | {
        "LD_PRELOAD": build_preload_library("read_fault", cluster.directory)
    }
    for name in names:
        run_dsgd("cluster", "restart-node", name, "--directory", cluster.directory, env=environment)


def check_job_without(cluster, name, path):
    """Return the job's progress output."""
    result = cluster.run("submit", path, "--model=m", "--wait", "--json")
    status = json.loads(result.stdout)
    expected = run_dsgd_json("train", path, "--output", path.parent / "expected")
    assert status["digest"] == expected["digest"]
    assert f"worker {name} is excluded" in cluster.read_log(cluster.get_leader())
    return result.stderr


@pytest.mark.parametrize("name", ["worker-0", "worker-2"], ids=["listing", "reading"])
def test_one_worker_gets_eio(start_cluster, tmp_path, name):
    cluster = start_cluster(4, "--meta-nodes", 1)
    break_reads(cluster, name)
    check_job_without(cluster, name, write_input(tmp_path / "input", "eio"))


def test_eio_on_every_worker_fails_the_job_with_the_cause(start_cluster, tmp_path):
    cluster = start_cluster(4, "--meta-nodes", 1)
    break_reads(cluster, *cluster.list_workers())
    path = write_input(tmp_path / "input", "eio")
    status = cluster.run_json("submit", path, "--model=m", "--wait", expected_exit_code=1)
    assert "Input/output error" in status["error"]


def test_a_read_hangs_on_one_worker(start_cluster, tmp_path):
    # With three workers, none is replaced as a straggler.
    cluster = start_cluster(3, "--meta-nodes", 1, "--threads", 1)
    break_reads(cluster, "worker-1")
    progress = check_job_without(cluster, "worker-1", write_input(tmp_path / "input", "hang"))
    assert "a read of the input on worker worker-1 is making no progress" in progress
    status = cluster.run_json("submit", "synthetic:ratings=10000", "--model=next", "--wait")
    assert [worker["name"] for worker in status["workers"]] == cluster.list_workers()


def test_one_worker_has_little_memory(start_cluster, tmp_path):
    cluster = start_cluster(4, "--meta-nodes", 1)
    cluster.update_config("worker-3", memory_limit_bytes=1000)
    cluster.restart_node("worker-3")
    check_job_without(cluster, "worker-3", write_input(tmp_path / "input", "part"))
