"""A job that is somewhat too large for the memory limit runs, with the same result."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import sleep

from support.local_cluster import build_preload_library, wait_until
from test_memory_limit import PROCESS_MIB, get_required_mebibytes, run_job, set_memory_limit


def read_private_mebibytes(cluster, name):
    status = Path(f"/proc/{cluster.get_process(name).pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) // 1024


def test_ingest_spills_to_the_data_directory(start_cluster, tmp_path, monkeypatch):
    job = ["synthetic:ratings=50000000", "--objective=plays", "--model=m", "--rank=4"]
    job += ["--epochs=1", "--initialization=random", "--force-ingest"]
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=2")
    expected_digest = run_job(cluster, job)["digest"]
    set_memory_limit(cluster, 1)
    limit_mib = get_required_mebibytes(run_job(cluster, job)) * 6 // 10
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", build_preload_library("large_disk", tmp_path))
        set_memory_limit(cluster, limit_mib)
    with ThreadPoolExecutor() as pool:
        status = pool.submit(run_job, cluster, job)
        while not status.done():
            assert read_private_mebibytes(cluster, "worker-0") < limit_mib + PROCESS_MIB
            sleep(0.005)
    assert status.result().get("digest") == expected_digest, status.result()
    assert "keeps part of its data in" in cluster.read_log("worker-0")
    assert not list(cluster.get_data_directory("worker-0").glob("spill-*"))

    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", build_preload_library("spill_fault", tmp_path))
        set_memory_limit(cluster, limit_mib)
    status = run_job(cluster, job)
    assert (status.get("digest"), status["attempt"]) == (expected_digest, 2)
    assert "has failed to write data that ingest spilled" in cluster.read_log("meta-0")

    cluster.update_config("worker-0", segment_cache_bytes=0)
    set_memory_limit(cluster, limit_mib)
    assert get_required_mebibytes(run_job(cluster, job)) > limit_mib


def test_a_job_without_room_for_further_replicas_outlasts_two_crashes(start_cluster):
    job = ["synthetic:ratings=1000000,ratings_per_user=4,ratings_per_item=40", "--model=m"]
    job += ["--epochs=12", "--initialization=random", "--grid-size=48", "--force-ingest"]
    cluster = start_cluster(6, "--meta-nodes=1", "--threads=1")
    for name in cluster.list_workers():
        cluster.update_config(name, host_worker_count=1)
    expected_digest = run_job(cluster, job)["digest"]
    set_memory_limit(cluster, 1)
    set_memory_limit(cluster, get_required_mebibytes(run_job(cluster, job)) * 7 // 10)
    job_id = cluster.run_json("submit", *job)["job_id"]

    def has_trained():
        status = cluster.run_json("job", "status", job_id)
        assert status["state"] != "failed", status
        return status["epochs_committed"] > 0

    wait_until(has_trained, "an epoch", 300)
    cluster.kill("worker-1", "worker-2")
    status = cluster.run_json("job", "wait", job_id)
    assert status["digest"] == expected_digest and status["attempt"] == 1
