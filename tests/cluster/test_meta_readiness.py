"""The readiness probe during restarts and disk stalls."""

import pytest
from support.local_cluster import run_dsgd, wait_until
from support.meta_recovery import META_NODES, delay_log_syncs


@pytest.fixture
def cluster(recovery_cluster):
    return recovery_cluster


@pytest.mark.parametrize("wipe", [False, True])
def test_rolling_restart_paced_by_the_readiness_probe(cluster, wipe):
    cluster.kill("meta-0")
    for name in META_NODES[1:]:
        cluster.kill(name, wipe=wipe)
        cluster.start_nodes(name)
        probe = ["health", "--config", cluster.get_config_path(name), "--ready"]
        wait_until(lambda probe=probe: run_dsgd(*probe, expected_exit_code=None).returncode == 0)
        with cluster.connect_to_etcd(name) as call_etcd:
            assert not call_etcd("maintenance/status").get("isLearner")
    cluster.check_versions()


def probe_readiness(cluster, name):
    arguments = ["health", "--config", cluster.get_config_path(name), "--ready"]
    return run_dsgd(*arguments, expected_exit_code=None)


def test_a_node_whose_etcd_member_is_stalled_is_not_ready(cluster):
    leaders = {wait_until(cluster.find_raft_leader), cluster.get_leader()}
    stalled, healthy, *_ = [name for name in META_NODES if name not in leaders]

    def get_state():
        nodes = cluster.get_status()["nodes"]
        return next(node["state"] for node in nodes if node["name"] == stalled)

    with delay_log_syncs(cluster, stalled, 600):
        wait_until(lambda: "stalled" in probe_readiness(cluster, stalled).stderr, timeout=60)
        assert probe_readiness(cluster, stalled).returncode == 3
        wait_until(lambda: get_state() == "joining")
        wait_until(lambda: probe_readiness(cluster, healthy).returncode == 0)
    wait_until(lambda: probe_readiness(cluster, stalled).returncode == 0)
    wait_until(lambda: get_state() == "live")


def test_a_node_that_cannot_sync_shards_is_not_ready(sync_gate, start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 1)
    sync_gate.touch()
    cluster.run("submit", "synthetic:ratings=20000", "--model", "m", "--rank", 4, "--epochs", 1)
    wait_until(lambda: "disk stalled" in probe_readiness(cluster, "worker-0").stderr, timeout=90)
    assert probe_readiness(cluster, "worker-0").returncode == 3
    sync_gate.unlink()
    wait_until(lambda: probe_readiness(cluster, "worker-0").returncode == 0)
