"""Meta nodes whose syncs are slow or stalled."""

import contextlib

import pytest
from support.catalog_cluster import JOB
from support.local_cluster import wait_until
from support.meta_recovery import META_NODES, RecoveryCluster, delay_log_syncs


@pytest.fixture
def cluster(recovery_cluster):
    return recovery_cluster


def sort_by_peer_url(cluster):
    """Returns the meta nodes in the order in which etcd searches --initial-cluster."""
    nodes = cluster.read_config("meta-0")["meta_nodes"]
    return [node["name"] for node in sorted(nodes, key=lambda node: str(node["etcd_peer_port"]))]


def test_a_node_rejoins_while_a_stalled_member_is_behind_the_compaction(cluster):
    raft_leader = wait_until(cluster.find_raft_leader)
    leaders = {raft_leader, cluster.get_leader()}
    # The next test has the other order of the peers.
    restarted, *_, stalled = [name for name in sort_by_peer_url(cluster) if name not in leaders]
    with delay_log_syncs(cluster, stalled, 600):
        with cluster.connect_to_etcd(raft_leader) as call_etcd:

            def read_revision():
                return int(call_etcd("maintenance/status")["header"]["revision"])

            revision = read_revision() + 10
            wait_until(lambda: read_revision() > revision)
            call_etcd("kv/compaction", revision=revision)
        cluster.kill(restarted)
        cluster.start_nodes(restarted)
        cluster.wait_until_live(restarted)


def test_a_node_rejoins_while_its_first_peer_is_stalled(cluster):
    raft_leader = wait_until(cluster.find_raft_leader)
    stalled, restarted = sorted(sort_by_peer_url(cluster)[:2], key=lambda name: name == raft_leader)
    with delay_log_syncs(cluster, stalled, 600):
        with cluster.connect_to_etcd(raft_leader) as call_etcd:
            call_etcd("lease/grant", TTL=60)  # The member stalls at its next write.
        cluster.kill(restarted)
        cluster.start_nodes(restarted)
        cluster.wait_until_live(restarted, timeout=30)


def test_three_slow_meta_disks_work_with_a_longer_election_timeout(tmp_path):
    cluster = RecoveryCluster(tmp_path / "cluster")
    cluster.configure("--election-timeout-ms", 5000)
    with cluster, contextlib.ExitStack() as tracers:
        raft_leader = wait_until(cluster.find_raft_leader)
        term = cluster.get_status()["term"]
        for name in [name for name in META_NODES if name != raft_leader][:3]:
            tracers.enter_context(delay_log_syncs(cluster, name, 1.5))
        cluster.run("cluster", "drain", "worker-0", timeout=30)
        # The job needs many writes in a row, so it outlasts every timeout that a sync could exceed.
        job = cluster.run_json("submit", *JOB, "--model", "m", "--wait")
        assert job["version"] == 1
        assert cluster.get_status()["term"] == term
