"""cluster start, stop and restart-node, on real processes."""

import json
import os
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from support.local_cluster import has_exited, run_dsgd, wait_until

ONE_META_NODE = ("--meta-nodes", 1)


def list_processes(cluster):
    nodes = [cluster.get_process(name) for name in cluster.list_nodes()]
    return nodes + [child for node in nodes for child in node.children()]


def get_states(cluster):
    return {node["name"]: node["state"] for node in cluster.get_status()["nodes"]}


def test_start_returns_a_ready_cluster_and_stop_ends_paused_nodes_and_etcd(start_cluster):
    cluster = start_cluster(2)
    nodes = cluster.get_status()["nodes"]
    assert [node["role"] for node in nodes] == 5 * ["meta"] + 2 * ["worker"]
    assert sum(node["is_leader"] for node in nodes) == 1
    assert all(node["pid"] == cluster.get_process(node["name"]).pid for node in nodes)
    wait_until(lambda: len(list_processes(cluster)) == 12, "five etcd members")
    processes = list_processes(cluster)
    cluster.pause("meta-1", "worker-0")
    assert cluster.stop() == {"stopped": 7}
    assert all(map(has_exited, processes))
    assert cluster.stop() == {"stopped": 0}


def test_start_keeps_data_and_running_nodes_and_adds_workers(start_cluster):
    cluster = start_cluster(1, *ONE_META_NODE, "--threads", 3, "--memory-limit", "2GiB")
    cluster.run("cluster", "drain", "worker-0")
    cluster.stop()
    cluster.start()
    pid = cluster.get_process("worker-0").pid
    cluster.worker_count, cluster.start_options = 2, ()
    cluster.start()
    workers = {node["name"]: node for node in cluster.get_status()["nodes"]}
    assert (workers["worker-0"]["pid"], workers["worker-0"]["is_draining"]) == (pid, True)
    assert (workers["worker-1"]["threads"], workers["worker-1"]["memory_limit_bytes"]) == (3, 2**31)
    result = run_dsgd(
        "cluster", "start", "--directory", cluster.directory, "--workers", 1, expected_exit_code=2
    )
    assert "only workers can be added" in result.stderr


def test_restart_node_replaces_a_running_paused_or_wiped_node(start_cluster):
    cluster = start_cluster(1, *ONE_META_NODE)
    for inject_fault in (lambda _: None, cluster.pause, lambda name: cluster.kill(name, wipe=True)):
        previous = cluster.get_process("worker-0")
        inject_fault("worker-0")
        pid = cluster.restart_node("worker-0")["pid"]
        assert has_exited(previous)
        wait_until(lambda pid=pid: cluster.get_status()["nodes"][1]["pid"] == pid, "the new pid")
    result = run_dsgd(
        "cluster", "restart-node", "--directory", cluster.directory, "../x", expected_exit_code=1
    )
    assert "has no node" in result.stderr


def test_stop_signals_neither_a_recycled_pid_nor_the_original_of_a_copy(start_cluster, tmp_path):
    cluster = start_cluster(1, *ONE_META_NODE)
    ignore_data = shutil.ignore_patterns("meta", "blobs")
    shutil.copytree(cluster.directory, tmp_path / "copy", ignore=ignore_data)
    assert "0 nodes" in run_dsgd("cluster", "stop", "--directory", tmp_path / "copy").stdout
    cluster.kill("worker-0")
    pid_file = cluster.directory / "run/worker-0.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        pid_file.write_text(f"{unrelated.pid}\n" + pid_file.read_text().split("\n", 1)[1])
        assert cluster.stop() == {"stopped": 1}
        assert unrelated.poll() is None


def test_concurrent_clusters_take_distinct_ports(start_cluster):
    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(lambda _: start_cluster(2, *ONE_META_NODE), range(3)))
    addresses = [node["address"] for item in clusters for node in item.get_status()["nodes"]]
    assert len(set(addresses)) == 9


def test_nodes_do_not_hold_the_callers_pipes(start_cluster):
    cluster = start_cluster(1, *ONE_META_NODE)
    read_end, write_end = os.pipe()
    run_dsgd(
        "cluster", "restart-node", "--directory", cluster.directory, "meta-0", pass_fds=[write_end]
    )
    os.close(write_end)
    os.set_blocking(read_end, False)
    assert os.read(read_end, 1) == b""
    os.close(read_end)


def test_a_port_in_use_is_refused_before_anything_is_configured(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        result = run_dsgd(
            "cluster", "start", "--directory", tmp_path, "--base-port", port, expected_exit_code=1
        )
    assert f"port {port} is not available" in result.stderr
    assert not (tmp_path / "cluster.json").exists()


def test_a_node_that_cannot_start_is_named_and_nothing_keeps_running(start_cluster):
    cluster = start_cluster(1, *ONE_META_NODE)
    cluster.stop()
    port = int(cluster.read_config("worker-0")["address"].split(":")[1])
    with socket.create_server(("127.0.0.1", port)):
        result = run_dsgd(
            "cluster", "start", "--directory", cluster.directory, expected_exit_code=1
        )
    assert "worker-0 has exited" in result.stderr
    assert "Address already in use" in result.stderr
    assert cluster.get_process("meta-0") is None


@pytest.mark.parametrize("reset_connections", [False, True])
def test_a_partitioned_worker_is_dead_until_the_partition_heals(start_cluster, reset_connections):
    cluster = start_cluster(2, *ONE_META_NODE, use_proxies=True)
    cluster.partition(["worker-1"], one_way=reset_connections)
    wait_until(lambda: get_states(cluster)["worker-1"] == "dead", "the failure detector")
    cluster.heal(reset_connections)
    wait_until(lambda: set(get_states(cluster).values()) == {"live"}, "all nodes")


def test_a_partitioned_leader_is_replaced_and_rejoins(start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 3, use_proxies=True)
    leader = cluster.get_leader()
    cluster.partition([leader])
    wait_until(lambda: cluster.get_leader() != leader, "another leader", timeout=40)
    cluster.heal()
    wait_until(lambda: set(get_states(cluster).values()) == {"live"}, "all nodes")


def test_every_port_is_on_loopback_and_requires_credentials(shared_cluster):
    for process in list_processes(shared_cluster):
        listeners = [c for c in process.net_connections() if c.status == psutil.CONN_LISTEN]
        assert all(listener.laddr.ip == "127.0.0.1" for listener in listeners)
    for name in shared_cluster.list_nodes():
        assert shared_cluster.request(name, "/metrics", headers={})[0] == 401
    token = json.loads(shared_cluster.cluster_file.read_text())["token"]
    headers = {"Authorization": f"Bearer {token}", "Origin": "https://other.invalid"}
    assert shared_cluster.request("meta-0", "/v1/jobs", {}, headers)[0] == 403
    for path in [shared_cluster.cluster_file, *shared_cluster.directory.glob("**/*.pem")]:
        assert path.stat().st_mode & 0o777 == 0o600


def test_a_worker_has_metrics_json_logs_and_a_locked_data_directory(shared_cluster):
    status, body = shared_cluster.request("worker-0", "/metrics")
    samples = dict(line.split() for line in body.decode().splitlines() if line[0] != "#")
    assert status == 200
    assert float(samples['dsgd_sent_bytes_total{channel="heartbeat"}']) > 0
    records = [json.loads(line) for line in shared_cluster.read_log("worker-0").splitlines()]
    assert {record["node"] for record in records} == {"worker-0"}
    config_path = shared_cluster.get_config_path("worker-0")
    result = run_dsgd("worker", "--config", config_path, expected_exit_code=1)
    assert "another process is using" in result.stderr
