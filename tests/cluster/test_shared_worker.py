"""Workers that join from one configuration, and the health probe. Hosts are loopback addresses."""

import contextlib
import shutil

import psutil
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json, wait_until
from test_deployment import choose_base_port, run_init

HOSTS = ["127.0.0.3@r1", "127.0.0.4@r2", "127.0.0.5"]
JOB = ["synthetic:ratings=10000", "--epochs", 2]


def test_workers_join_from_one_configuration_and_answer_probes(tmp_path):
    admin = tmp_path / "admin"
    base_port = ["--base-port", choose_base_port(tmp_path / "ports")]
    directories = ["--allowed-root", tmp_path, "--data-directory", tmp_path / "data"]
    run_init(admin, "--meta", "127.0.0.2", *base_port, *directories)
    assert not (admin / "config/worker-shared").exists()
    for _ in range(2):
        nodes = run_init(admin, "--shared-worker", *base_port)["nodes"]
        assert [node["name"] for node in nodes] == ["meta-0", "worker-shared"]
    assert run_dsgd_json("cluster", "renew-certificates", "--directory", admin)["renewed"] == 2
    shutil.rmtree(admin / "authority")
    meta = ["--config", admin / "config/meta-0/node.json"]
    shared_path = admin / "config/worker-shared/node.json"
    workers = [["--config", shared_path, "--host", host] for host in HOSTS]
    cluster = ["--cluster", admin / "cluster.json"]

    def probe_health(*arguments):
        return run_dsgd("health", *arguments, expected_exit_code=None).returncode

    assert probe_health(*workers[0]) == 3
    with contextlib.ExitStack() as cleanup:

        def start_node(*arguments):
            process = cleanup.enter_context(psutil.Popen([DSGD_BINARY, *arguments]))
            cleanup.callback(lambda: process.poll() is None and process.kill())
            return process

        processes = [
            start_node("worker", *worker, "--data-directory", tmp_path / f"data-{index}")
            for index, worker in enumerate(workers)
        ]
        wait_until(lambda: probe_health(*workers[0]) == 0, "a running worker")
        unready = run_dsgd_json("health", *workers[0], "--ready", expected_exit_code=3)
        assert "no leader" in unready["error"]
        start_node("meta", *meta)
        run_dsgd("cluster", "create", *cluster)
        wait_until(
            lambda: all(probe_health(*node, "--ready") == 0 for node in [meta, *workers]),
            "ready nodes",
        )
        nodes = run_dsgd_json("cluster", "status", *cluster)["nodes"]
        assert {node["name"]: node["failure_domain"] for node in nodes[1:]} == {
            "worker-127.0.0.3": "r1",
            "worker-127.0.0.4": "r2",
            "worker-127.0.0.5": "127.0.0.5",
        }
        status = run_dsgd_json("submit", *JOB, "--model", "m", "--wait", *cluster)
        local_status = run_dsgd_json("train", *JOB, "--output", tmp_path / "local")
        assert status["digest"] == local_status["digest"]
        run_dsgd("model", "export", "m", "--output", tmp_path / "export", *cluster)
        processes[0].suspend()
        assert probe_health(*workers[0]) == 3


def test_host_requires_the_shared_configuration(tmp_path):
    run_init(tmp_path, "--meta", "127.0.0.2", "--worker", "127.0.0.3", "--allowed-root", tmp_path)
    arguments = ["--config", tmp_path / "config/worker-0/node.json", "--host", "127.0.0.4"]
    assert "--shared-worker" in run_dsgd_json("worker", *arguments, expected_exit_code=2)["error"]
