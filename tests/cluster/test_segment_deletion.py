"""Ratings leave the workers' disks once no version and no running job was trained from them."""

import pytest
from support.local_cluster import wait_until


def list_dataset_ids(cluster):
    return {path.name.rsplit("-", 1)[0] for path in cluster.directory.glob("*/segments/*")}


def test_a_failed_job_leaves_no_ratings(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    job = ("synthetic:ratings=200000", "--model", "m", "--epochs", 1000)
    job_id = cluster.run_json("submit", *job)["job_id"]
    wait_until(lambda: list_dataset_ids(cluster), "stored segments")
    cluster.run("job", "cancel", job_id)
    wait_until(lambda: not list_dataset_ids(cluster), "the deletion", timeout=30)


def test_a_version_that_retention_removes_leaves_no_ratings(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    options = ("--model", "m", "--keep-versions", 1, "--wait")
    cluster.run("submit", "synthetic:ratings=20000,seed=1", *options)
    old_ids = wait_until(lambda: list_dataset_ids(cluster), "stored segments")
    cluster.run("submit", "synthetic:ratings=20000,seed=2", *options)
    wait_until(lambda: old_ids.isdisjoint(list_dataset_ids(cluster)), "the deletion", timeout=30)


@pytest.mark.parametrize("command", ["rollback", "import"])
def test_an_expired_candidate_leaves_no_ratings(start_cluster, tmp_path, command):
    cluster = start_cluster(3, "--meta-nodes", 1)
    options = ("--model", "m", "--validation-fraction", 0.1, "--wait")
    cluster.run("submit", "synthetic:ratings=20000,seed=1", *options, "--publish", tmp_path / "m")
    version_ids = wait_until(lambda: list_dataset_ids(cluster), "stored segments")
    refused_job = ("synthetic:ratings=20000,seed=2", *options, "--quality-threshold", 0)
    cluster.run("submit", *refused_job, expected_exit_code=1)
    wait_until(lambda: list_dataset_ids(cluster) - version_ids, "the candidate's segments")
    if command == "rollback":
        cluster.run("model", "rollback", "m", "--version", 1)
    else:
        cluster.run("model", "import", "m", tmp_path / "m")
    wait_until(lambda: list_dataset_ids(cluster) <= version_ids, "the deletion", timeout=30)
