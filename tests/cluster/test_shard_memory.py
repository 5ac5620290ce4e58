"""A worker handles a stored version within its memory limit, however large the shards are."""

from support.local_cluster import wait_until
from test_memory_limit import PROCESS_MIB, get_peak_mebibytes, run_job, set_memory_limit

OPTIONS = ["--model=m", "--epochs=1", "--max-shrinkage=1"]


def create_source(user_count):
    return f"synthetic:ratings={4 * user_count},ratings_per_user=4,ratings_per_item=40"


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
