"""A worker stays within its memory limit, or the job is refused before it exceeds it."""

import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import wait_until

MEBIBYTE = 2**20
PROCESS_MIB = 64  # The process itself and the buffers that the limit leaves out.


def get_peak_mebibytes(cluster, names):
    """Returns the highest peak resident size of the workers, without their file pages."""
    peaks = []
    for name in names:
        text = Path(f"/proc/{cluster.get_process(name).pid}/status").read_text()
        sizes = {key: int(size) for key, size in re.findall(r"(\w+):\s+(\d+) kB", text)}
        peaks.append((sizes["VmHWM"] - sizes["RssFile"]) // 1024)
    return max(peaks)


def run_job(cluster, job):
    return cluster.run_json("submit", *job, "--wait", expected_exit_code=None)


def get_required_mebibytes(status):
    return int(re.search(r"not enough memory.* (\d+) MiB per worker", status["error"])[1])


def set_memory_limit(cluster, limit_mib):
    cluster.stop()
    cluster.start(f"--memory-limit={limit_mib}MiB")
    assert cluster.read_config("worker-0")["memory_limit_bytes"] == limit_mib * MEBIBYTE


def test_ingest_of_one_block_stays_within_the_named_amount(start_cluster):
    job = ["synthetic:ratings=20000000", "--model=m", "--rank=8", "--epochs=1", "--grid-size=1"]
    cluster = start_cluster(3, "--meta-nodes=1", "--threads=1")
    limit_mib = 200
    for _ in range(6):
        set_memory_limit(cluster, limit_mib)
        status = run_job(cluster, job)
        assert get_peak_mebibytes(cluster, cluster.list_workers()) < limit_mib + PROCESS_MIB
        if status["state"] == "committed":
            break
        limit_mib = get_required_mebibytes(status)
    assert status["state"] == "committed"


@pytest.mark.parametrize(("objective", "thread_count"), [("ratings", 16), ("plays", 32)])
def test_a_high_rank_with_many_threads_stays_within_a_small_named_amount(
    start_cluster, objective, thread_count
):
    job = ["synthetic:ratings=30000", "--model=m", "--rank=1024", "--epochs=2", "--grid-size=96"]
    job.append(f"--objective={objective}")
    cluster = start_cluster(3, "--meta-nodes=1", f"--threads={thread_count}")
    set_memory_limit(cluster, 100)
    limit_mib = get_required_mebibytes(run_job(cluster, job))
    assert limit_mib <= 400
    set_memory_limit(cluster, limit_mib)
    assert run_job(cluster, job)["state"] == "committed"
    assert get_peak_mebibytes(cluster, cluster.list_workers()) < limit_mib + PROCESS_MIB


@pytest.mark.parametrize("uses_disk", [False, True])
def test_a_skewed_job_is_refused_before_it_exceeds_the_limit(start_cluster, tmp_path, uses_disk):
    row_count, limit_mib = 12_000_000, 400
    generator = np.random.default_rng(0)
    users = generator.integers(1, 100_000, row_count) * (generator.random(row_count) < 0.25)
    items = generator.integers(0, 2_500_000, row_count)
    rows = pd.DataFrame({"user_id": users, "item_id": items, "value": np.float32(1)})
    rows.to_parquet(tmp_path / "plays.parquet")
    cluster = start_cluster(3, "--meta-nodes=1", "--threads=2", f"--memory-limit={limit_mib}MiB")
    job = [tmp_path / "plays.parquet", "--objective=plays", "--model=m", "--rank=8", "--epochs=1"]
    if not uses_disk:
        cluster.stop()
        for name in cluster.list_nodes("worker"):
            cluster.update_config(name, segment_cache_bytes=0)
        cluster.start()
    names = cluster.list_workers()
    paths = [Path(f"/proc/{cluster.get_process(name).pid}/status") for name in names]
    peak_mib = 0
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_job, cluster, job)
        # The kernel's own peak includes spilled pages, so private memory is also sampled.
        while wait([result], timeout=0.003).not_done:
            for path in paths:
                peak_mib = max(
                    peak_mib, int(path.read_text().split("RssAnon:")[1].split()[0]) // 1024
                )
    assert get_required_mebibytes(result.result()) > limit_mib
    assert peak_mib < limit_mib + PROCESS_MIB
    assert uses_disk or get_peak_mebibytes(cluster, names) < limit_mib + PROCESS_MIB


@pytest.mark.parametrize(("worker_count", "stride"), [(9, 2), (1, 1)])
def test_a_restart_from_a_checkpoint_stays_within_the_limit(start_cluster, worker_count, stride):
    job = ["synthetic:ratings=5000000,ratings_per_user=4,ratings_per_item=40", "--model=m"]
    job += ["--epochs=6", "--initialization=random", "--checkpoint-interval=0.001"]
    job += ["--grid-size=45"]
    cluster = start_cluster(worker_count, "--meta-nodes=1", "--threads=1")
    for name in cluster.list_workers():
        cluster.update_config(name, host_worker_count=1)
    set_memory_limit(cluster, 1)
    limit_mib = get_required_mebibytes(run_job(cluster, job))
    set_memory_limit(cluster, limit_mib)
    names = cluster.list_workers()
    job_id = cluster.run_json("submit", *job)["job_id"]
    wait_until(lambda: "checkpoint after" in cluster.read_log("meta-0"), "a checkpoint", 300)
    cluster.kill(*names)
    for name in names[::stride]:
        cluster.restart_node(name)
    status = cluster.run_json("job", "wait", job_id)
    assert status["state"] == "committed" and status["attempt"] > 1
    assert get_peak_mebibytes(cluster, names[::stride]) < limit_mib + PROCESS_MIB


@pytest.mark.parametrize("is_publication_first", [True, False])
def test_a_top_k_publication_and_an_ingest_stay_within_the_limit(
    start_cluster, tmp_path, is_publication_first
):
    job = ["synthetic:ratings=30000000", "--model=m", "--rank=8", "--epochs=1", "--grid-size=1"]
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=1")
    set_memory_limit(cluster, 100)
    limit_mib = get_required_mebibytes(run_job(cluster, job)) * 21 // 20
    set_memory_limit(cluster, limit_mib)
    ranked_job = ["synthetic:ratings=1000000,ratings_per_user=8,ratings_per_item=1000"]
    ranked_job += ["--model=ranked", "--rank=8", "--epochs=1", f"--publish={tmp_path}/first"]
    top_k = 300
    if is_publication_first:
        cluster.run("submit", *ranked_job, f"--publish-top-k={top_k}")
        job_id = cluster.run_json("submit", *job)["job_id"]
    else:
        cluster.run("submit", *ranked_job, "--publish-top-k=1", "--wait")
        job_id = cluster.run_json("submit", *job)["job_id"]
        cluster.run("model", "publish", "ranked", tmp_path / "second", f"--top-k={top_k}")
    assert cluster.run_json("job", "wait", job_id)["state"] == "committed"
    assert get_peak_mebibytes(cluster, ["worker-0"]) < limit_mib + PROCESS_MIB


def test_a_waiting_job_does_not_delay_a_top_k_publication(start_cluster, tmp_path):
    cluster = start_cluster(2, "--meta-nodes=1", "--threads=1", "--memory-limit=50MiB")
    publication = [f"--publish={tmp_path}/first", "--publish-top-k=1"]
    cluster.run("submit", "synthetic:ratings=5000", "--model=ranked", *publication, "--wait")
    cluster.kill("worker-1")
    wait_until(lambda: "worker-1 has timed out" in cluster.read_log("meta-0"), "its timeout")
    job_id = cluster.run_json("submit", "synthetic:ratings=30000000", "--model=m")["job_id"]

    def is_job_waiting():
        return "fit" in cluster.run_json("job", "status", job_id).get("waiting_reason", "")

    wait_until(is_job_waiting, "a lack of memory")
    cluster.run("model", "publish", "ranked", tmp_path / "second", "--top-k=5", timeout=120)
    assert is_job_waiting()


def check_job_within_limit(start_cluster, *job, limit_mib=100):
    """Runs the job on one worker, and returns its status."""
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=1", f"--memory-limit={limit_mib}MiB")
    status = run_job(cluster, [*job, "--model=m", "--rank=4", "--epochs=1"])
    assert get_peak_mebibytes(cluster, ["worker-0"]) < limit_mib + PROCESS_MIB
    return status


def test_a_long_list_of_excluded_users_stays_within_the_limit(start_cluster, tmp_path):
    path = tmp_path / "deleted.txt"
    path.write_text("".join(f"user-{user:031x}\n" for user in range(3_000_000)))
    ratings = tmp_path / "ratings.csv"
    ratings.write_text(f"user_id,item_id,value\na,1,3\na,2,4\nb,1,5\nuser-{2_999_999:031x},2,1\n")
    status = check_job_within_limit(start_cluster, ratings, "--exclude-user-file", path)
    assert (status["state"], status["rating_count"]) == ("committed", 3)


def test_a_list_whose_hashes_exceed_the_limit_is_refused(start_cluster, tmp_path):
    path = tmp_path / "deleted.txt"
    path.write_text("7\n" * 14_000_000)
    job = ["synthetic:ratings=1000", "--exclude-user-file", path]
    assert get_required_mebibytes(check_job_within_limit(start_cluster, *job)) > 267


def test_hashing_many_files_stays_within_the_limit(start_cluster):
    content = pd.DataFrame({"user_id": range(16), "item_id": 1, "value": range(16)}).to_parquet()
    footer_offset = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    cluster = start_cluster(3, "--meta-nodes=1", "--threads=1", "--memory-limit=200MiB")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:  # Files on tmpfs are hashed.
        for index in range(64):
            with Path(directory, f"{index}.parquet").open("wb") as file:
                file.write(content[:footer_offset])
                file.seek(32 * MEBIBYTE)  # A hole takes no memory.
                file.write(content[footer_offset:])
        time.sleep(1)  # A file that has just changed has no version.
        assert run_job(cluster, [directory, "--model=m", "--epochs=1"])["error"] is None
    assert get_peak_mebibytes(cluster, cluster.list_workers()) < 200 + PROCESS_MIB


def test_long_rankings_on_many_threads_stay_within_the_limit(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=16", "--memory-limit=256MiB")
    job = [
        "synthetic:users=40000,items=3000,days=28,plays_per_day=1",
        "--objective=plays",
        "--model=m",
    ]
    job += ["--rank=16", "--epochs=2", "--publish", tmp_path / "model", "--publish-top-k=1000"]
    assert run_job(cluster, job)["publication"]["state"] == "succeeded"
    assert get_peak_mebibytes(cluster, cluster.list_workers()) < 256 + 32
