"""A version has three readable copies on different hosts, counted on the nodes' disks."""

import collections
import os
import shutil
import tempfile

import pytest
from support.local_cluster import LocalCluster, build_preload_library, wait_until

SMALL_JOB = ("submit", "synthetic:ratings=20000", "--model", "m", "--rank", 16, "--wait")


def list_holders(cluster):
    """Returns the names of the nodes that have a file of each blob."""
    holders = collections.defaultdict(set)
    for path in cluster.directory.glob("*/blobs/*.blob"):
        holders[path.stem].add(path.parents[1].name)
    assert holders
    return list(holders.values())


def get_states(cluster):
    return {node["name"]: node["state"] for node in cluster.get_status()["nodes"]}


def is_recovered(cluster):
    status = cluster.get_status()
    states = {node["state"] for node in status["nodes"]}
    return status["is_settled"] and status["under_replicated"] == 0 and states == {"live"}


def test_draining_nearly_every_node_keeps_three_copies(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    for name in ("meta-0", "worker-0", "worker-1"):
        cluster.run("cluster", "drain", name)
    blob_count = len(list_holders(cluster))
    # Each deletion takes one period of the collector, and that of a surplus copy takes two.
    for seed in (2, 3, 4):
        cluster.run(*SMALL_JOB, "--seed", seed)
        assert min(map(len, list_holders(cluster))) >= 3
        cluster.run("model", "delete", f"m@{seed}")
        wait_until(lambda: len(list_holders(cluster)) <= blob_count, "the deletion")
    states = get_states(cluster)
    assert (states["worker-0"], states["worker-1"]) == ("draining", "draining")


def test_workers_that_start_without_their_disks_are_not_drained(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 3)
    cluster.run(*SMALL_JOB)
    workers = cluster.list_nodes("worker")
    cluster.kill(*workers, wipe=True)
    for name in workers:
        cluster.run("cluster", "drain", name)
    cluster.start()
    assert [get_states(cluster)[name] for name in workers] == 3 * ["draining"]
    cluster.run("model", "delete", "m", "--all")
    wait_until(lambda: get_states(cluster)["worker-0"] == "drained", "the drain")


def test_copies_spread_to_hosts_that_return(tmp_path):
    cluster = LocalCluster(tmp_path, 5, "--meta-nodes", 1)
    cluster.configure()
    dial_addresses = {}
    for name, host in zip(cluster.list_nodes("worker"), (1, 1, 1, 2, 3), strict=True):
        listen_address = cluster.read_config(name)["listen_address"]
        address = listen_address.replace("127.0.0.1", f"127.0.0.{host}")
        dial_addresses[address] = listen_address
        cluster.update_config(name, address=address, failure_domain="rack")
    for name in cluster.list_nodes():
        cluster.update_config(name, dial_addresses=dial_addresses)
    with cluster:
        for name in ("worker-3", "worker-4"):
            cluster.run("cluster", "drain", name)
        cluster.run(*SMALL_JOB)
        for name in ("worker-3", "worker-4"):
            cluster.run("cluster", "drain", name, "--undo")

        def has_copy_on_each_host():
            holders = list_holders(cluster)
            return all(len(names) == 3 and {"worker-3", "worker-4"} < names for names in holders)

        wait_until(has_copy_on_each_host, "a copy on each host", timeout=60)


def test_shards_do_not_take_the_disk_space_that_etcd_needs(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", build_preload_library("small_disk", tmp_path))
    monkeypatch.setenv("SMALL_DISK_PATH", "/meta-")
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    cluster.kill("worker-0")
    blob_directory = cluster.get_data_directory("meta-0") / "blobs"

    def find_warning():
        assert not list(blob_directory.glob("*.blob"))
        return [text for text in cluster.get_status()["warnings"] if "disk space of meta-0" in text]

    wait_until(find_warning, "the refusal")
    assert cluster.get_status()["nodes"][0]["state"] == "live"
    assert cluster.get_status()["under_replicated"] > 0
    cluster.restart_node("worker-0")
    wait_until(lambda: is_recovered(cluster), "the recovery")


def test_a_worker_leaves_space_for_etcd_on_a_shared_disk(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", build_preload_library("small_disk", tmp_path))
    monkeypatch.setenv("SMALL_DISK_PATH", "/worker-0/")
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    assert not any("worker-0" in names for names in list_holders(cluster))


def test_a_separate_blob_volume_reserves_no_space_for_etcd(start_cluster, tmp_path, monkeypatch):
    if not os.access("/dev/shm", os.W_OK) or os.stat("/dev/shm").st_dev == tmp_path.stat().st_dev:
        pytest.skip("/dev/shm is not a second writable device")
    monkeypatch.setenv("LD_PRELOAD", build_preload_library("small_disk", tmp_path))
    monkeypatch.setenv("SMALL_DISK_PATH", "/worker-0")
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.kill("worker-0")
    with tempfile.TemporaryDirectory(prefix="worker-0", dir="/dev/shm") as volume:
        blob_directory = cluster.get_data_directory("worker-0") / "blobs"
        shutil.rmtree(blob_directory)
        blob_directory.symlink_to(volume)
        cluster.start()
        cluster.run(*SMALL_JOB)
        wait_until(lambda: any(blob_directory.glob("*.blob")), "a copy on worker-0", timeout=30)
        cluster.stop()


def test_a_faulty_worker_is_drained_once_its_copies_are_replaced(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    cluster.kill("worker-1")
    cluster.pause("worker-0")
    blob_directory = cluster.get_data_directory("worker-0") / "blobs"
    blob_directory.rename(tmp_path / "unmounted")
    blob_directory.touch()
    cluster.resume("worker-0")
    wait_until(lambda: get_states(cluster)["worker-1"] == "dead", "the failure of worker-1")
    wait_until(lambda: get_states(cluster)["worker-0"] == "faulty", "the disk fault")
    assert cluster.run_json("cluster", "drain", "worker-0")["state"] == "faulty"
    cluster.restart_node("worker-1")
    wait_until(lambda: get_states(cluster)["worker-0"] == "drained", "the drain", timeout=40)


def test_copies_count_again_when_their_volume_returns(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    digest = cluster.run_json(*SMALL_JOB)["digest"]
    workers = cluster.list_nodes("worker")
    cluster.pause(*workers)
    for name in workers:
        (cluster.get_data_directory(name) / "blobs").rename(tmp_path / name)
    cluster.resume(*workers)
    wait_until(lambda: not any(node["blob_count"] for node in cluster.get_status()["nodes"]))
    cluster.pause(*workers)
    for name in workers:
        directory = cluster.get_data_directory(name) / "blobs"
        shutil.copytree(tmp_path / name, directory, dirs_exist_ok=True)
    cluster.resume(*workers)
    wait_until(lambda: is_recovered(cluster), "the copies", timeout=60)
    assert cluster.run_json("model", "export", "m", "--output", tmp_path / "m")["digest"] == digest


def test_a_leader_that_has_heard_no_worker_reports_no_lost_shard(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run("submit", "synthetic:ratings=5000", "--model", "m", "--wait")
    cluster.kill(*cluster.list_nodes())
    cluster.restart_node("meta-0")
    rollback = ("model", "rollback", "m", "--version", 1)
    cluster.run(*rollback, expected_exit_code=3)
    cluster.start()
    assert cluster.run_json(*rollback)["version"] == 2


def test_a_new_leader_names_the_lost_shard_of_a_rollback(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    cluster.kill(*cluster.list_nodes("worker"), wipe=True)
    cluster.restart_node("meta-0")
    result = cluster.run("model", "rollback", "m", "--version", 1, expected_exit_code=None)
    assert "no copy" in result.stderr


def test_silent_workers_are_no_evidence_of_a_lost_shard(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    cluster.pause(*cluster.list_nodes("worker"))

    def count_dead_nodes():
        nodes = cluster.run_json("cluster", "status")["nodes"]
        return sum(node["state"] == "dead" for node in nodes)

    wait_until(lambda: count_dead_nodes() == 3, "the end of the sessions")
    rollback = ("model", "rollback", "m", "--version", 1)
    cluster.run(*rollback, expected_exit_code=3)
    cluster.resume(*cluster.list_nodes("worker"))
    assert cluster.run_json(*rollback)["version"] == 2


def test_a_worker_without_its_catalog_file_rejoins(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)

    def count_live_nodes():
        nodes = cluster.run_json("cluster", "status")["nodes"]
        return sum(node["state"] == "live" for node in nodes)

    cluster.kill("worker-0")
    wait_until(lambda: count_live_nodes() == 3, "the end of the session")
    (cluster.get_data_directory("worker-0") / "catalog").unlink()
    cluster.restart_node("worker-0")
    wait_until(lambda: count_live_nodes() == 4, "a new session", timeout=15)
