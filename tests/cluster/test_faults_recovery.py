"""Faults after which the coordinator must expect the whole cluster, not the nodes that answer."""

import contextlib
import json

import pytest
from support.fault_scenario import describe_job
from support.local_cluster import LocalCluster, run_dsgd, wait_until

ENDLESS_JOB = describe_job(10_000)


def test_two_replicas_are_reported_as_under_replicated(start_scenario):
    scenario = start_scenario(4)
    job_id = scenario.start_training(ENDLESS_JOB)
    scenario.cluster.kill("worker-0", "worker-1")
    scenario.wait_for_progress(job_id)
    wait_until(lambda: scenario.get_job(job_id)["replicas"] == 2, "the repair")
    assert scenario.count_replicas(job_id) == 2
    overview = scenario.cluster.request(scenario.cluster.get_leader(), "/v1/overview")[1]
    assert json.loads(overview)["under_replicated_segment_count"] == 4
    scenario.start_nodes()
    wait_until(lambda: scenario.cluster.get_status()["under_replicated"] == 0, "the recovery")
    assert scenario.count_replicas(job_id) >= 3


@pytest.mark.parametrize("worker_count", [3, 5])
def test_a_crash_after_the_leader_lost_two_workers_costs_no_epoch(start_scenario, worker_count):
    scenario = start_scenario(worker_count, use_proxies=True)
    cluster = scenario.cluster
    job_id = scenario.start_training(ENDLESS_JOB)
    workers = cluster.list_workers()
    cluster.partition([cluster.get_leader()], workers[:2])
    scenario.wait_for_progress(job_id)
    assert scenario.count_replicas(job_id) >= 2
    cluster.kill(workers[2])
    scenario.wait_for_progress(job_id)
    status = scenario.get_job(job_id)
    assert status["attempt"] == 1
    assert status["max_sub_epochs_repeated"] <= 1


def test_an_idle_leader_without_workers_resigns(start_cluster, tmp_path):
    cluster = start_cluster(3, use_proxies=True)
    cluster.run("submit", *describe_job(1), "--model", "m", "--wait")
    leader = cluster.get_leader()
    cluster.partition([leader], cluster.list_nodes("worker"))
    wait_until(lambda: cluster.get_leader() != leader, "another leader")
    cluster.run("model", "export", "m", "--output", tmp_path / "model")


def test_a_dead_worker_does_not_hide_an_input_error(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.kill("worker-2")
    job = [tmp_path / "missing.csv", "--model=m", "--deadline=100", "--wait"]
    assert "missing.csv" in cluster.run_json("submit", *job, expected_exit_code=1)["error"]


def test_a_failover_keeps_the_baseline_of_max_shrinkage(start_cluster):
    cluster = start_cluster(1)
    small_job = describe_job(1, rating_count=20_000)
    for job in (small_job, describe_job(1)):
        cluster.run("submit", *job, "--model", "m", "--wait")
    cluster.run("cluster", "drain", "worker-0")  # The job starts, but cannot ingest yet.
    job_id = cluster.run_json("submit", *small_job, "--model", "m")["job_id"]
    cluster.run("model", "rollback", "m", "--version", 1)
    cluster.run("model", "delete", "m", "--version", 2)
    cluster.kill(cluster.get_leader())
    cluster.run("cluster", "drain", "worker-0", "--undo")
    status = cluster.run_json("job", "wait", job_id, expected_exit_code=1)
    assert "max_shrinkage" in status["error"]


def test_a_failover_adds_no_baseline_to_a_first_job(start_cluster, tmp_path):
    cluster = start_cluster(1)
    run_dsgd("train", *describe_job(1, rating_count=2_000_000), "--output", tmp_path / "model")
    job_id = cluster.run_json("submit", *ENDLESS_JOB, "--model", "m")["job_id"]

    def has_trained(attempt):
        status = cluster.run_json("job", "status", job_id)
        assert status["state"] != "failed", status["error"]
        progress = (status["attempt"], status["state"], status["epochs_committed"] > 0)
        return progress == (attempt, "training", True)

    wait_until(lambda: has_trained(1), "the first attempt")
    cluster.run("model", "import", "m", tmp_path / "model")
    cluster.kill(cluster.get_leader(), "worker-0")
    cluster.restart_node("worker-0")
    wait_until(lambda: has_trained(2), "the second attempt")
    checks = cluster.run_json("job", "status", job_id)["checks"]
    assert {check["outcome"] for check in checks} == {"skipped"}


def test_a_job_waits_for_workers_that_have_never_started(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", 3)
    with contextlib.closing(cluster):
        cluster.configure("--meta-nodes=1", "--memory-limit=1MiB")
        for name in ("meta-0", "worker-0"):
            cluster.restart_node(name)
        cluster.run("cluster", "create")
        wait_until(cluster.list_workers, "the first worker")
        job_id = cluster.run_json("submit", *describe_job(1), "--model=m")["job_id"]

        def get_memory_status():
            status = cluster.run_json("job", "status", job_id, expected_exit_code=None)
            return "memory" in (status["error"] or status.get("waiting_reason", "")) and status

        assert wait_until(get_memory_status, "a lack of memory")["error"] is None


def test_a_job_waits_for_the_initial_worker_count_after_workers_were_removed(start_cluster):
    cluster = start_cluster(2, "--meta-nodes=1", "--threads=1", "--memory-limit=1MiB")
    cluster.kill("worker-1", wipe=True)
    removal = ("cluster", "remove", "worker-1")
    wait_until(lambda: cluster.run(*removal, expected_exit_code=None).returncode == 0, "a removal")
    job_id = cluster.run_json("submit", *describe_job(1), "--model=m")["job_id"]
    assert job_id == "job-000001"

    def get_outcome():
        status = cluster.run_json("job", "status", job_id, expected_exit_code=None)
        is_waiting = "1 of the cluster's 2 workers" in status.get("waiting_reason", "")
        return status if is_waiting or status["state"] == "failed" else None

    assert wait_until(get_outcome, "a lack of memory")["error"] is None


def test_a_job_does_not_wait_for_a_removed_worker_that_is_no_longer_configured(start_cluster):
    cluster = start_cluster(2, "--meta-nodes=1", "--memory-limit=1MiB")
    cluster.kill("worker-1")
    removal = ("cluster", "remove", "worker-1")
    wait_until(lambda: cluster.run(*removal, expected_exit_code=None).returncode == 0, "a removal")
    cluster.kill("meta-0")
    cluster.update_config("meta-0", initial_worker_count=1)
    cluster.restart_node("meta-0")
    job = [*describe_job(1), "--model=m", "--deadline=60", "--wait"]
    assert "not enough memory" in cluster.run_json("submit", *job, expected_exit_code=None)["error"]
