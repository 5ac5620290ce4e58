"""A worker handles a stored version within its memory limit, however large the shards are."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import build_preload_library, wait_until
from test_memory_limit import (
    PROCESS_MIB,
    get_peak_mebibytes,
    get_required_mebibytes,
    run_job,
    set_memory_limit,
)

OPTIONS = ["--model=m", "--epochs=1", "--max-shrinkage=1"]


def create_source(user_count):
    return f"synthetic:ratings={4 * user_count},ratings_per_user=4,ratings_per_item=4000"


def list_blobs(cluster, name):
    return {path.name for path in (cluster.get_data_directory(name) / "blobs").glob("*.blob")}


def test_repair_and_reads_of_a_shard_that_exceeds_the_limit(start_cluster, tmp_path):
    cluster = start_cluster(2, "--meta-nodes=1", "--threads=1")
    status = run_job(cluster, [create_source(600_000), *OPTIONS, "--grid-size=1"])
    blobs = list_blobs(cluster, "worker-0")
    set_memory_limit(cluster, 32)
    cluster.kill("worker-1", wipe=True)
    cluster.restart_node("worker-1")
    wait_until(lambda: list_blobs(cluster, "worker-1") & blobs, "the repair", 120)
    result = cluster.run_json("model", "export", "m", "--output", tmp_path / "m")
    assert result["digest"] == status["digest"]
    assert get_peak_mebibytes(cluster, cluster.list_workers()) < 32 + PROCESS_MIB


def run_within_named_limit(cluster, command):
    """Raises the limit to the amount that each refusal names, and returns the last limit."""
    limit_mib = 256
    for _ in range(4):
        set_memory_limit(cluster, limit_mib)
        result = cluster.run(*command, expected_exit_code=None)
        peak_mib = get_peak_mebibytes(cluster, cluster.list_workers())
        print(command, limit_mib, peak_mib)
        assert peak_mib < limit_mib + PROCESS_MIB, command
        if result.returncode == 0:
            return limit_mib
        limit_mib = get_required_mebibytes({"error": result.stderr + result.stdout})
    raise AssertionError(result.stderr)


def write_skewed_log(path):
    """One user has half of the rows, so a stripe of two has all other users."""
    rows = np.arange(1_000_000)
    users, items = np.maximum(rows - 500_000, 0), np.where(rows < 500_000, rows, rows % 100)
    pd.DataFrame({"user_id": users, "item_id": items, "rating": rows % 5}).to_parquet(path)
    return path


@pytest.mark.parametrize(
    ("worker_count", "grid_size", "is_skewed"), [(1, 1, False), (2, 8, False), (2, 2, True)]
)
def test_each_use_of_large_shards_fits_the_named_limit(
    start_cluster, tmp_path, worker_count, grid_size, is_skewed
):
    cluster = start_cluster(worker_count, "--meta-nodes=1", "--threads=4")
    source = write_skewed_log(tmp_path / "log") if is_skewed else create_source(1_000_000)
    publication = ["--publish", tmp_path / "m", "--publish-top-k=1"]
    cluster.run("submit", source, *OPTIONS, f"--grid-size={grid_size}", *publication, "--wait")
    small_job = ["submit", "synthetic:ratings=20000", "--epochs=1", "--wait"]
    for command in (
        ["model", "import", "copy", tmp_path / "m"],
        ["model", "publish", "m", tmp_path / "m", "--top-k=1", "--overwrite"],
        [*small_job, "--model=warm", "--warm-start=m"],
        [
            *small_job,
            "--model=m",
            "--max-shrinkage=1",
            "--validation-fraction=0.1",
            "--max-regression=0.99",
        ],
    ):
        run_within_named_limit(cluster, command)


def test_a_gated_job_with_few_validation_users_commits_if_it_fits(start_cluster):
    """The job peaks at about 460 MiB."""
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=4")
    job = ["submit", create_source(1_250_000), *OPTIONS, "--validation-fraction=0.001", "--wait"]
    cluster.run(*job)
    set_memory_limit(cluster, 650)
    cluster.run(*job, "--max-regression=0.05")
    assert get_peak_mebibytes(cluster, cluster.list_workers()) < 650


def test_a_publication_waits_for_the_only_worker_with_enough_memory(start_cluster, tmp_path):
    cluster = start_cluster(4, "--meta-nodes=1", "--threads=1", "--memory-limit=4000MiB")
    cluster.run("submit", create_source(1_000_000), *OPTIONS, "--grid-size=1", "--wait")
    for name in ("worker-1", "worker-2", "worker-3"):
        cluster.kill(name)
        cluster.update_config(name, memory_limit_bytes=256 << 20)
        cluster.restart_node(name)
    cluster.kill("worker-0")
    with ThreadPoolExecutor() as executor:
        publication = executor.submit(cluster.run, "model", "publish", "m", tmp_path / "m")
        wait_until(lambda: publication.done() or "a larger worker" in cluster.read_log("meta-0"))
        # It delays neither a job nor the transfers behind it.
        small_job = ["submit", "synthetic:ratings=20000", "--model=small", "--epochs=1", "--wait"]
        cluster.run(*small_job, "--replicas=1", "--publish", tmp_path / "small", timeout=120)
        cluster.restart_node("worker-0")
        publication.result()


def test_an_import_during_an_ingest_stays_within_the_limit(start_cluster, tmp_path):
    limit_mib = 500
    cluster = start_cluster(3, "--meta-nodes=1", "--threads=2")
    publication = ["--grid-size=2", "--publish", tmp_path / "m", "--wait"]
    cluster.run("submit", create_source(2_400_000), *OPTIONS, *publication)
    for name in cluster.list_workers():  # The peak would count spilled pages as private ones.
        cluster.update_config(name, segment_cache_bytes=0)
    set_memory_limit(cluster, limit_mib)
    job = ["synthetic:ratings=50000000", "--model=large", "--rank=8", "--epochs=1"]
    job_id = cluster.run_json("submit", *job)["job_id"]
    cluster.run("model", "import", "copy", tmp_path / "m")
    assert cluster.run_json("job", "wait", job_id)["state"] == "committed"
    assert get_peak_mebibytes(cluster, cluster.list_workers()) < limit_mib + PROCESS_MIB


def test_hung_tasks_of_a_failed_import_reserve_no_memory(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=2")
    publication = ["--grid-size=12", "--publish", tmp_path / "m", "--wait"]
    cluster.run("submit", create_source(1_600_000), *OPTIONS, *publication)
    # The import opens none of these four parts before it starts its tasks.
    parts = sorted((tmp_path / "m").glob("user*/*.parquet"))
    (tmp_path / "hang").write_bytes(bytes(100))
    for part in parts[2:9:3]:
        part.unlink()
        part.symlink_to(tmp_path / "hang")
    parts[11].write_bytes(bytes(100))
    monkeypatch.setenv("LD_PRELOAD", build_preload_library("read_fault", tmp_path))
    set_memory_limit(cluster, 300)
    result = cluster.run("model", "import", "copy", tmp_path / "m", expected_exit_code=1)
    assert parts[11].name in result.stderr
    job = ["synthetic:ratings=12000000", "--model=large", "--rank=8", "--epochs=1"]
    assert run_job(cluster, job)["error"] is None
    cluster.kill("worker-0")
