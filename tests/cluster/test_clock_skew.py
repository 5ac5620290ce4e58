"""A meta node whose wall clock is wrong."""

import time
from datetime import datetime

from support.local_cluster import build_preload_library, wait_until


def test_a_leader_whose_clock_is_ahead_fails_no_job(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1, "--meta-nodes=3")
    cluster.run("cluster", "drain", "worker-0")
    job = ["synthetic:ratings=5000", "--model=m", "--rank=4", "--epochs=1", "--deadline=7200"]
    job_id = cluster.run_json("submit", *job)["job_id"]
    cluster.kill("meta-0")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", build_preload_library("clock_skew", tmp_path))
        cluster.restart_node("meta-0")

    def are_meta_nodes_live():
        nodes = cluster.get_status()["nodes"]
        return all(node["state"] == "live" for node in nodes if node["role"] == "meta")

    def elect_skewed_node():
        wait_until(are_meta_nodes_live, "three voting members")
        if (leader := cluster.get_leader()) != "meta-0":
            cluster.kill(leader)
            cluster.get_leader()
            cluster.restart_node(leader)
        return leader == "meta-0"

    wait_until(elect_skewed_node, "the election of meta-0", timeout=240)
    cluster.run("cluster", "drain", "worker-0", "--undo")
    status = cluster.run_json("job", "wait", job_id)
    assert status["seconds"]["total"] < 3600
    committed_at = cluster.run_json("model", "versions", "m")[0]["committed_at"]
    assert abs(datetime.fromisoformat(committed_at).timestamp() - time.time()) < 3600
    assert "ahead of the median" in cluster.read_log("meta-0")
