"""The readiness probe of meta nodes."""

import pytest
from support.local_cluster import run_dsgd, wait_until
from support.meta_recovery import META_NODES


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
