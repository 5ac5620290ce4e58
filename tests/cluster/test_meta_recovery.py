"""Restarts of all meta nodes, with committed versions and running workers."""

import re
import shutil

import pytest
from support.local_cluster import wait_until
from support.meta_recovery import META_NODES, RecoveryCluster, damage_database


@pytest.fixture
def cluster(recovery_cluster):
    return recovery_cluster


def test_nodes_keep_their_logs_while_the_seed_is_unreachable(cluster, tmp_path):
    other = RecoveryCluster(tmp_path / "other")
    other.configure()
    ca_path = other.get_config_path("meta-0").with_name("ca.pem")
    seed, others = cluster.stop_with_one_longer_log()
    options = cluster.make_etcd_options(f"--peer-trusted-ca-file={ca_path}")
    cluster.start_nodes(seed, options=options)
    cluster.start_nodes(*others)
    for name in others:
        cluster.wait_for_log(name, "catching up as a learner")
    cluster.kill(seed, wipe=True)
    cluster.start_nodes(seed)
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def test_a_disk_of_another_cluster_replaces_nothing_and_is_not_replaced(cluster, tmp_path):
    with RecoveryCluster(tmp_path / "other", meta_count=1) as other:
        with cluster.connect_to_etcd("meta-0") as call_etcd:
            raft_term = int(call_etcd("maintenance/status")["raftTerm"])
        cluster.kill(*META_NODES)
        for _ in range(raft_term):  # Each restart increments the raft term.
            other.kill("meta-0")
            other.start_nodes("meta-0")
            other.wait_until_live("meta-0")
    directory = cluster.get_etcd_directory("meta-4")
    shutil.rmtree(directory)
    shutil.copytree(other.get_etcd_directory("meta-0"), directory)
    cluster.force_recovery(*META_NODES)
    wait_until(lambda: "different" in (log := cluster.read_log("meta-4")) or ": voting" in log)
    assert "belong to different clusters" in cluster.read_log("meta-4")

    cluster.kill("meta-4", wipe=True)
    cluster.start_nodes("meta-4")
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()

    cluster.kill("meta-4", "meta-3")
    shutil.rmtree(directory)
    other.get_etcd_directory("meta-0").rename(directory)
    cluster.start_nodes("meta-4", "meta-3")
    cluster.wait_for_log("meta-4", "belong to different clusters")
    cluster.wait_until_live("meta-3")
    assert "catching up" not in cluster.read_log("meta-4")


def test_disks_of_two_histories_of_one_backup_form_no_cluster(cluster, tmp_path):
    def restart_meta_nodes():
        cluster.start_nodes(*META_NODES)
        cluster.wait_until_live(*cluster.list_nodes())

    cluster.kill(*META_NODES)
    for name in META_NODES:
        shutil.copytree(cluster.get_etcd_directory(name), tmp_path / f"backup-{name}")
    restart_meta_nodes()
    cluster.train_version()
    cluster.kill(*META_NODES)
    for name in META_NODES:
        cluster.get_etcd_directory(name).rename(tmp_path / f"newer-{name}")
        (tmp_path / f"backup-{name}").rename(cluster.get_etcd_directory(name))
    restart_meta_nodes()
    cluster.kill(*META_NODES)
    for name in META_NODES[:4]:
        shutil.rmtree(cluster.get_etcd_directory(name))
        (tmp_path / f"newer-{name}").rename(cluster.get_etcd_directory(name))
    cluster.start_nodes(*META_NODES)
    state = wait_until(
        lambda: re.search("different histories|: voting", cluster.read_log("meta-0"))
    )
    assert state[0] == "different histories"

    cluster.kill("meta-4", wipe=True)
    cluster.start_nodes("meta-4")
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def test_a_restart_skips_the_longest_log_if_its_database_is_damaged(cluster):
    damaged, _ = cluster.stop_with_one_longer_log()
    damage_database(cluster, damaged)
    cluster.start_nodes(*META_NODES)
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def test_a_second_outage_after_a_skipped_disk_needs_no_operator(cluster, tmp_path):
    other = RecoveryCluster(tmp_path / "other")
    other.configure()
    ca_path = other.get_config_path("meta-0").with_name("ca.pem")
    damaged, others = cluster.stop_with_one_longer_log()
    damage_database(cluster, damaged)
    # No learner can join, so only the seed gets the new generation.
    options = cluster.make_etcd_options(f"--peer-trusted-ca-file={ca_path}")
    cluster.start_nodes(*META_NODES, options=options)
    wait_until(lambda: any(": voting" in cluster.read_log(name) for name in others), timeout=180)
    cluster.kill(*META_NODES)
    cluster.start_nodes(*META_NODES)
    state = wait_until(lambda: re.search("has a newer log|: voting", cluster.read_log(others[0])))
    assert state[0] == ": voting"
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()
