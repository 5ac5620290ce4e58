"""The readiness probe of workers that restart during a job."""

import json

import pytest
from support.local_cluster import wait_until

SOURCE = "synthetic:ratings=2000000,ratings_per_user=10"


def is_ready(cluster, name):
    return cluster.request(name, "/health/ready")[0] == 200


def start_job(cluster):
    """Returns a function that reads the job's status, once an epoch has committed."""
    options = ("--model", "m", "--rank", 128, "--epochs", 1000, "--validation-fraction", 0)
    job_id = cluster.run_json("submit", SOURCE, *options)["job_id"]

    def get_status():
        return json.loads(cluster.request("meta-0", f"/v1/jobs/{job_id}")[1])

    wait_until(lambda: get_status()["epochs_committed"], "an epoch")
    return get_status


@pytest.mark.parametrize("worker_count", [2, 4])
def test_a_restarted_worker_is_ready_once_the_job_has_its_replicas(start_cluster, worker_count):
    cluster = start_cluster(worker_count, "--meta-nodes", 1)
    names = cluster.list_nodes("worker")
    wait_until(lambda: all(is_ready(cluster, name) for name in names))
    get_status = start_job(cluster)
    for name in names:
        generation = get_status()["generation"]
        cluster.restart_node(name)
        assert all(is_ready(cluster, other) for other in names if other != name)
        wait_until(lambda name=name: is_ready(cluster, name), interval=0.005)
        status = get_status()
        assert status["generation"] > generation
        assert (status["replicas"], status["attempt"]) == (min(worker_count, 3), 1)


def test_workers_that_start_one_at_a_time_after_an_outage_become_ready(start_cluster):
    cluster = start_cluster(5, "--meta-nodes", 1)
    get_status = start_job(cluster)
    cluster.kill(*cluster.list_nodes("worker"))
    for name in cluster.list_nodes("worker"):
        cluster.restart_node(name)
        wait_until(lambda name=name: is_ready(cluster, name), timeout=60)
    wait_until(lambda: (status := get_status())["attempt"] > 1 and status["epochs_committed"])
