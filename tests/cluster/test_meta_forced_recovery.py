"""Forced recovery of meta nodes, with committed versions and running workers."""

import re
import shutil

import pytest
from support.catalog_cluster import JOB
from support.local_cluster import wait_until
from support.meta_recovery import (
    META_NODES,
    damage_database,
    stop_with_a_record_missing_beside_the_longest_log,
)


@pytest.fixture
def cluster(recovery_cluster):
    return recovery_cluster


def commit_on_last_three_nodes(cluster):
    cluster.kill("meta-0", "meta-1")
    cluster.train_version()
    cluster.kill(*META_NODES)


def test_forced_recovery_waits_for_three_nodes_and_absent_ones_rejoin(cluster):
    commit_on_last_three_nodes(cluster)
    cluster.force_recovery("meta-0", "meta-1")
    wait_until(
        lambda: "needs 3 running" in (log := cluster.read_log("meta-0")) or ": voting" in log
    )
    cluster.start_nodes("meta-2")
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()
    cluster.train_version()
    cluster.start_nodes("meta-3", "meta-4")
    cluster.wait_until_live(*META_NODES)
    cluster.check_versions()

    # A later rejoin keeps the directory from before the recovery.
    cluster.kill("meta-4")
    cluster.start_nodes("meta-4")
    cluster.wait_until_live("meta-4")
    (kept,) = cluster.get_data_directory("meta-4").glob("meta/etcd.discarded.*")
    assert kept.suffix == "." + (kept / "generation").read_text()


def test_forced_recovery_waits_for_a_node_that_cannot_read_its_disk_yet(cluster):
    commit_on_last_three_nodes(cluster)
    shutil.rmtree(cluster.get_data_directory("meta-3"))
    path = cluster.get_etcd_directory("meta-2") / "generation"
    moved_path = path.rename(path.with_name("moved"))
    path.symlink_to(path)
    cluster.force_recovery("meta-0", "meta-1", "meta-2", "meta-3")
    # The delays between these failures exceed the time that a forced recovery waits for others.
    wait_until(lambda: cluster.read_log("meta-2").count("meta-2: failed") >= 7)
    moved_path.replace(path)
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()
    assert "meta-2 has not reported its disk" in cluster.read_log("meta-0")


def test_forced_recovery_ignores_a_seed_that_never_ran(cluster):
    stale, others = cluster.stop_with_one_longer_log()
    repair_database = damage_database(cluster, stale)
    cluster.start_nodes(*META_NODES)

    def has_seed_run_or_failed(name):
        later_log = cluster.read_log(name).partition("starting a new cluster")[2]
        return f"{name}: failed" in later_log or f"{name}: voting" in later_log

    wait_until(lambda: any(map(has_seed_run_or_failed, META_NODES)))
    cluster.kill(*META_NODES)
    repair_database()
    cluster.force_recovery(*others)
    cluster.wait_until_live(*cluster.processes)
    cluster.train_version()
    cluster.kill(*META_NODES)
    cluster.force_recovery(stale, *others[1:])
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()


def test_forced_recovery_from_one_disk(cluster):
    commit_on_last_three_nodes(cluster)
    cluster.kill("meta-0", "meta-1", wipe=True)
    cluster.force_recovery("meta-0", "meta-1", "meta-2")
    cluster.wait_until_live(*cluster.processes)
    cluster.train_version()
    cluster.check_versions()


def test_forced_recovery_from_an_old_disk_reuses_no_number_without_the_workers(cluster, tmp_path):
    """The three disks look valid, and no running node has seen the lost version."""
    cluster.kill("meta-2")
    shutil.copytree(cluster.get_data_directory("meta-2"), tmp_path / "old")
    cluster.start_nodes("meta-2")
    cluster.wait_until_live(*META_NODES)
    commit_on_last_three_nodes(cluster)
    cluster.kill("meta-2", *cluster.list_nodes("worker"), wipe=True)
    (tmp_path / "old").rename(cluster.get_data_directory("meta-2"))
    cluster.force_recovery("meta-0", "meta-1", "meta-2")
    cluster.start_nodes(*cluster.list_nodes("worker"))
    cluster.wait_until_live(*cluster.processes)
    assert [entry["version"] for entry in cluster.run_json("model", "versions", "m")] == [1]
    cluster.train_version()  # It asserts that the number is new.


def test_forced_recovery_from_intact_disks_keeps_a_queued_job(cluster):
    cluster.kill(*cluster.list_nodes("worker"))
    job_id = cluster.run_json("submit", *JOB, "--model", "m")["job_id"]
    cluster.kill(*META_NODES)
    cluster.force_recovery("meta-0", "meta-1", "meta-2")
    cluster.start_nodes(*cluster.list_nodes("worker"))
    cluster.wait_until_live(*cluster.processes)
    assert cluster.run_json("job", "wait", job_id)["version"] > 1


def test_forced_recovery_copies_no_database_that_lacks_a_record(cluster):
    cluster.train_version()
    damaged, others = stop_with_a_record_missing_beside_the_longest_log(cluster)
    cluster.force_recovery(damaged, *others[1:])
    cluster.wait_until_live(*cluster.processes, timeout=30)
    cluster.check_versions()


def test_a_new_cluster_recovers_from_its_only_disk_if_that_lacks_a_record(cluster):
    damaged, others = stop_with_a_record_missing_beside_the_longest_log(cluster)
    cluster.kill(*others, wipe=True)
    cluster.force_recovery(damaged, *others[:2])
    state = wait_until(lambda: re.search("database differs|: voting", cluster.read_log(others[0])))
    assert state[0] == ": voting"
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()
    cluster.train_version()


def create_raft_snapshots(cluster):
    """Afterwards, etcd cannot rebuild a database from its log."""
    cluster.kill(*META_NODES)
    cluster.start_nodes(*META_NODES, options=cluster.make_etcd_options("--snapshot-count=20"))
    cluster.wait_until_live(*META_NODES)
    directories = list(map(cluster.get_etcd_directory, META_NODES))
    wait_until(lambda: all(any(path.glob("member/snap/*.snap")) for path in directories))


def test_forced_recovery_skips_a_database_that_cannot_be_rebuilt(cluster):
    cluster.train_version()
    create_raft_snapshots(cluster)
    damaged, others = stop_with_a_record_missing_beside_the_longest_log(cluster)
    cluster.force_recovery(damaged, *others[1:])
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()


def test_the_only_disk_is_accepted_if_its_database_cannot_be_rebuilt(cluster):
    cluster.train_version()  # The coordinator needs the manifest of the served version.
    create_raft_snapshots(cluster)
    blobs = list(cluster.directory.glob("worker-0/blobs/*.blob"))
    damaged, others = stop_with_a_record_missing_beside_the_longest_log(cluster)
    cluster.kill(*others, wipe=True)
    cluster.force_recovery(damaged, *others[:2])
    cluster.wait_until_live(*cluster.processes)
    cluster.train_version()
    logs = "".join(map(cluster.read_log, cluster.processes))
    assert "a record of the catalog is missing" in logs
    assert blobs and all(path.exists() for path in blobs)


def test_forced_recovery_from_a_directory_that_was_moved_to_another_node(cluster):
    commit_on_last_three_nodes(cluster)
    shutil.rmtree(cluster.get_etcd_directory("meta-0"))
    cluster.get_etcd_directory("meta-4").rename(cluster.get_etcd_directory("meta-0"))
    cluster.kill("meta-2", wipe=True)
    cluster.force_recovery("meta-0", "meta-1", "meta-2")
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()
