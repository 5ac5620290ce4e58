"""Ratings leave the workers' disks once no version and no running job was trained from them."""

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
