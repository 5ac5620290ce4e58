"""Damage in the database of a meta node is never copied, and deletes nothing."""

import concurrent.futures
import contextlib
import re

import pytest
from support.local_cluster import wait_until
from support.meta_recovery import (
    META_NODES,
    RecoveryCluster,
    stop_with_a_record_missing_beside_the_longest_log,
)


@pytest.fixture
def cluster(recovery_cluster):
    return recovery_cluster


def test_a_member_that_restarts_without_a_record_is_replaced(cluster):
    damaged, _ = stop_with_a_record_missing_beside_the_longest_log(cluster)
    cluster.start_nodes(*META_NODES)
    cluster.wait_for_log(damaged, "the database is damaged")
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def test_a_running_member_that_diverges_is_replaced(cluster):
    # A write that was in flight can replace the damaged value, so the fault is repeated.
    def inject_fault_and_check_log():
        with contextlib.suppress(OSError):  # The member may be stopping already.
            with cluster.connect_to_etcd("meta-1") as call_etcd:
                call_etcd("maintenance/defragment")  # Writes all records to the database file.
            cluster.damage_sequence_number("meta-1")
        cluster.run("cluster", "drain", "worker-0", expected_exit_code=None)
        with contextlib.suppress(AssertionError):
            return wait_until(
                lambda: "the database is damaged" in cluster.read_log("meta-1"), timeout=20
            )

    wait_until(inject_fault_and_check_log)
    cluster.wait_until_live(*META_NODES)
    cluster.check_versions()


@pytest.mark.parametrize(
    "damage_record", [RecoveryCluster.flip_retention_bit, RecoveryCluster.hide_first_manifest]
)
def test_a_rolling_restart_copies_no_damaged_database(cluster, damage_record):
    cluster.train_version()
    cluster.train_version()
    cluster.kill(*META_NODES)
    cluster.start_nodes(*META_NODES, options=cluster.make_etcd_options("--snapshot-count=500"))
    cluster.wait_until_live(*META_NODES)

    # A learner gets the raft leader's database once the log is compacted, which keeps 5000 entries.
    def add_entries(_):
        with cluster.connect_to_etcd("meta-0") as call_etcd:
            for _ in range(200):
                wait_until(lambda: "header" in call_etcd("kv/deleterange", key=b"unused"))

    with concurrent.futures.ThreadPoolExecutor(30) as pool:
        list(pool.map(add_entries, range(30)))
    damaged = wait_until(cluster.find_raft_leader)
    assert damage_record(cluster, damaged) > 0
    for name in sorted(META_NODES, key=lambda name: name == damaged):
        cluster.kill(name)
        cluster.start_nodes(name)
        cluster.wait_until_live(name)
    cluster.kill(cluster.get_leader())  # Its successor reads the records again.
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()


def test_a_leader_that_reaches_only_its_own_damaged_member_resigns(cluster):
    cluster.train_version()
    cluster.train_version()
    damaged, *others = META_NODES
    cluster.kill(damaged)
    own_node, *other_nodes = cluster.read_config(damaged)["meta_nodes"]
    # The peer ports do not serve clients.
    other_nodes = [node | {"etcd_client_port": node["etcd_peer_port"]} for node in other_nodes]
    cluster.update_config(damaged, meta_nodes=[own_node, *other_nodes])
    cluster.start_nodes(damaged)
    cluster.wait_until_live(damaged)
    with cluster.connect_to_etcd(damaged) as call_etcd:
        call_etcd("maintenance/defragment")  # Writes all records to the database file.
    assert cluster.flip_retention_bit(damaged) > 0

    log_offset = len(cluster.read_log(damaged))
    for name in others:
        cluster.get_process(name).suspend()  # Its etcd member keeps running.
    wait_until(
        lambda: re.search("has resigned|has settled", cluster.read_log(damaged)[log_offset:])
    )
    for name in others:
        cluster.get_process(name).resume()
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()


def test_a_damaged_record_of_a_single_meta_node_deletes_nothing(tmp_path):
    with RecoveryCluster(tmp_path / "cluster", meta_count=1) as cluster:
        for _ in range(3):
            cluster.train_version()

        def count_manifests():
            prefix = f"/dsgd/{cluster.read_config('meta-0')['cluster_id']}/data/catalog/versions"
            with cluster.connect_to_etcd("meta-0") as call_etcd:
                call_etcd("maintenance/defragment")  # Writes all records to the database file.
                keys = {"key": f"{prefix}/".encode(), "range_end": f"{prefix}0".encode()}
                return int(call_etcd("kv/range", **keys)["count"])

        assert count_manifests() == 3
        cluster.kill("meta-0")
        assert cluster.flip_retention_bit("meta-0") > 0
        cluster.start_nodes("meta-0")
        result = cluster.run("model", "versions", "m", expected_exit_code=None)
        assert result.returncode != 0, result.stdout
        cluster.wait_for_log("meta-0", "is damaged")
        assert count_manifests() == 3


def test_a_single_meta_node_that_lacks_records_deletes_no_shard(tmp_path):
    with RecoveryCluster(tmp_path / "cluster", meta_count=1) as cluster:
        cluster.train_version()
        cluster.train_version()  # The nodes' counters cannot show that version 1 is missing.
        blobs = list(cluster.directory.glob("worker-0/blobs/*.blob"))
        with cluster.connect_to_etcd("meta-0") as call_etcd:
            call_etcd("maintenance/defragment")  # Writes all records to the database file.
        cluster.close()
        assert cluster.hide_record("meta-0", rb"catalog/[a-z_]+/m/0+1") > 0
        cluster.start()
        wait_until(
            lambda: (
                "may belong to versions that the catalog has lost" in cluster.read_log("worker-0")
                or not all(path.exists() for path in blobs)
            )
        )
        assert blobs and all(path.exists() for path in blobs)
        assert "a record of the catalog is missing" in cluster.read_log("meta-0")
