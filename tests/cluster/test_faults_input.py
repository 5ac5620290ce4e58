"""A worker that cannot read or hold the input costs a job no more than its crash would."""

import json
import os

import pytest
from support.local_cluster import build_preload_library, run_dsgd, run_dsgd_json, wait_until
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
    expected = run_dsgd_json("train", path, "--output", path.parent / "expected", "--overwrite")
    assert status["digest"] == expected["digest"]
    assert f"worker {name} is excluded" in cluster.read_log(cluster.get_leader())
    return result.stderr


@pytest.mark.parametrize("name", ["worker-0", "worker-2"], ids=["listing", "reading"])
def test_one_worker_gets_eio(start_cluster, tmp_path, name):
    cluster = start_cluster(4, "--meta-nodes", 1)
    break_reads(cluster, name)
    check_job_without(cluster, name, write_input(tmp_path / "input", "eio"))


def test_one_worker_lacks_the_mount_of_the_lists(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    break_reads(cluster, "worker-0")
    path = tmp_path / "unmounted"
    path.write_text("1\n")
    job = ["submit", write_input(tmp_path / "input", "part"), "--model=m", "--epochs=1", "--wait"]
    job += ["--publish", tmp_path / "model", "--publish-top-k=1"]
    cluster.run(*job, "--exclude-file", path)
    # The workers take turns in checking a request.
    for index in range(3):
        output = tmp_path / f"model-{index}"
        cluster.run("model", "publish", "m", output, "--top-k=1", "--exclude-file", path)
    status = cluster.run_json(*job[:5], "--exclude-user-file", path)
    assert status["dataset"]["excluded_user_count"] == 1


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


def test_hung_reads_of_a_cancelled_job_do_not_fail_the_next_job(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1, "--threads", 1)
    break_reads(cluster, "worker-0")
    job_id = cluster.run_json("submit", write_input(tmp_path / "input", "hang"), "--model=m")[
        "job_id"
    ]
    wait_until(
        lambda: "a read" in cluster.run_json("job", "status", job_id).get("waiting_reason", "")
    )
    cluster.run("job", "cancel", job_id)
    cluster.run("submit", "synthetic:ratings=10000", "--model=next", "--wait")


def test_a_worker_whose_read_hung_during_a_partition_is_used_again(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1, "--threads", 1, use_proxies=True)
    break_reads(cluster, "worker-1")
    path = write_input(tmp_path / "input", "hang")
    job_id = cluster.run_json("submit", path, "--model=m", "--epochs=10000", "--grid-size=256")[
        "job_id"
    ]

    def get_job():
        return cluster.run_json("job", "status", job_id)

    wait_until(lambda: "worker-1" in get_job().get("waiting_reason", ""), "the stalled read")
    cluster.partition(["worker-1"])
    wait_until(lambda: "no progress for 30 s" in cluster.read_log("worker-1"), "the read's timeout")
    cluster.heal()
    wait_until(lambda: get_job()["replicas"] == 3, "three replicas")
    assert "is excluded: a read" not in cluster.read_log(cluster.get_leader())


@pytest.mark.parametrize("small_worker_count", [1, 4])
def test_workers_have_little_memory(start_cluster, tmp_path, small_worker_count):
    cluster = start_cluster(3 + small_worker_count, "--meta-nodes", 1)
    for index in range(3, 3 + small_worker_count):
        cluster.update_config(f"worker-{index}", memory_limit_bytes=1000)
        cluster.restart_node(f"worker-{index}")
    check_job_without(cluster, "worker-3", write_input(tmp_path / "input", "part"))
