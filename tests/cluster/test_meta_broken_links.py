"""Meta nodes that cannot reach some of their peers."""

import contextlib
import fcntl

import pytest
from support.local_cluster import wait_until
from support.meta_recovery import META_NODES, RecoveryCluster


@pytest.fixture
def cluster(recovery_cluster):
    return recovery_cluster


def test_a_voter_that_is_cut_off_from_the_raft_leader_elects_its_successor(tmp_path):
    def transfer_raft_leadership(name):
        with cluster.connect_to_etcd(name) as call_etcd:
            member_id = call_etcd("maintenance/status")["header"]["member_id"]
        for source in [node for node in META_NODES if ": voting" in cluster.read_log(node)]:
            with cluster.connect_to_etcd(source) as call_etcd:
                call_etcd("maintenance/transfer-leadership", targetID=member_id)
        with cluster.connect_to_etcd(name) as call_etcd:
            return call_etcd("maintenance/status").get("leader") == member_id

    with contextlib.closing(RecoveryCluster(tmp_path / "cluster")) as cluster:
        cluster.configure()
        (cluster.directory / "logs").mkdir(exist_ok=True)
        # These two members connect to the other three, but cannot connect to each other.
        options = cluster.make_etcd_options("--listen-peer-urls=https://127.0.0.1:0")
        cluster.start_nodes(*META_NODES[:2], options=options)
        cluster.start_nodes(*META_NODES[2:], *cluster.list_nodes("worker"))
        cluster.wait_for_log("meta-2", ": voting")
        wait_until(lambda: transfer_raft_leadership("meta-2"))
        cluster.create_catalog()
        cluster.wait_until_live(*cluster.list_nodes())
        wait_until(lambda: transfer_raft_leadership("meta-0"))
        log_offset = len(cluster.read_log("meta-1"))
        # A learner without a raft leader is stopped after 120 s.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: "inspecting" in cluster.read_log("meta-1")[log_offset:], timeout=125)
        cluster.kill("meta-0", "meta-2")
        cluster.train_version()


def stop_with_equal_logs(cluster):
    def get_raft_index(name):
        with cluster.connect_to_etcd(name) as call_etcd:
            return call_etcd("maintenance/status")["raftIndex"]

    # Without writers the logs become equal, so all five members restart as voters.
    for name in META_NODES:
        cluster.get_process(name).suspend()
    wait_until(lambda: len({get_raft_index(name) for name in META_NODES * 2}) == 1)
    cluster.kill(*META_NODES)


def test_a_voter_that_is_cut_off_since_a_restart_keeps_running(cluster, tmp_path):
    other = RecoveryCluster(tmp_path / "other")
    other.configure()
    ca_path = other.get_config_path("meta-0").with_name("ca.pem")
    stop_with_equal_logs(cluster)
    # This voter trusts none of its peers, so it is cut off from every raft leader.
    voter, *others = META_NODES
    options = cluster.make_etcd_options(f"--peer-trusted-ca-file={ca_path}")
    cluster.start_nodes(voter, options=options)
    cluster.start_nodes(*others)
    cluster.wait_for_log(voter, "restarting from")
    for name in others:
        cluster.wait_for_log(name, ": voting")

    def is_voter_stopped():
        return "inspecting" in cluster.read_log(voter).partition("restarting from")[2]

    # A learner without a raft leader is stopped after 120 s.
    with contextlib.suppress(AssertionError):
        wait_until(is_voter_stopped, timeout=180)
    assert not is_voter_stopped()


def test_a_member_that_hangs_at_its_restart_is_replaced(cluster):
    stop_with_equal_logs(cluster)
    with open(cluster.get_etcd_directory("meta-0") / "member/snap/db") as database:
        fcntl.flock(database, fcntl.LOCK_EX)  # etcd binds its ports, and then waits for this lock.
        cluster.start_nodes(*META_NODES)
        cluster.wait_for_log("meta-0", "restarting from")
        cluster.wait_until_live(*META_NODES, timeout=300)


def test_a_node_that_receives_no_admission_blocks_no_other(cluster):
    unreachable, healthy = [name for name in META_NODES if name != cluster.get_leader()][:2]
    cluster.kill(unreachable)
    # Without etcd's client ports, the node cannot become the leader.
    meta_nodes = [
        node | {"etcd_client_port": node["etcd_peer_port"]}
        for node in cluster.read_config(unreachable)["meta_nodes"]
    ]
    cluster.update_config(unreachable, listen_address="127.0.0.1:0", meta_nodes=meta_nodes)
    cluster.start_nodes(unreachable)
    wait_until(
        lambda: any(f"add {unreachable} as a" in cluster.read_log(name) for name in META_NODES)
    )
    cluster.kill(healthy)
    cluster.start_nodes(healthy)
    cluster.wait_until_live(healthy)
    assert "catching up" not in cluster.read_log(unreachable)
