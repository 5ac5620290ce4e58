"""The ports and the disk space that a local cluster takes after its nodes have changed."""

import os
import shutil

from support.local_cluster import LocalCluster, wait_until


def test_discarded_etcd_directories_reserve_no_space(start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 1)
    cluster.stop()
    for name in ("etcd.discarded", "etcd.discarded.1"):
        sparse_file = cluster.get_data_directory("meta-0") / "meta" / name / "sparse"
        sparse_file.parent.mkdir(exist_ok=True)
        sparse_file.touch()
        os.truncate(sparse_file, shutil.disk_usage(cluster.directory).free)
    cluster.start()
    job = ("synthetic:ratings=20000", "--model", "m", "--rank", 4, "--epochs", 1)
    job_id = cluster.run_json("submit", *job)["job_id"]
    try:
        wait_until(
            lambda: cluster.run_json("job", "status", job_id)["state"] == "committed", timeout=60
        )
    finally:
        for sparse_file in cluster.directory.glob("meta-0/meta/*/sparse"):
            sparse_file.unlink()


def test_a_new_worker_gets_unused_ports_after_a_configuration_is_deleted(tmp_path):
    cluster = LocalCluster(tmp_path, 5, "--meta-nodes", 1)
    cluster.configure()
    base_port = cluster.read_config("meta-0")["address"].split(":")[1]
    expected_address = cluster.read_config("worker-4")["address"]
    for name in ("worker-1", "worker-4"):
        shutil.rmtree(cluster.get_config_path(name).parent)
    cluster.worker_count = 4
    cluster.configure("--base-port", base_port)
    addresses = {cluster.read_config(name)["address"] for name in cluster.list_nodes("worker")}
    assert len(addresses) == 4 and expected_address in addresses
