"""After a restore, lost versions keep their shards, and deleted versions free theirs."""

import pytest
from support.catalog_cluster import JOB
from support.local_cluster import has_exited, wait_until

REFUSED_JOB = [
    "submit",
    *JOB,
    "--model=m",
    "--wait",
    "--validation-fraction=0.1",
    "--quality-threshold=0.01",
]


def get_state(cluster, name):
    return next(node["state"] for node in cluster.get_status()["nodes"] if node["name"] == name)


def list_blob_names(cluster):
    return {path.name for path in cluster.directory.glob("*/blobs/*.blob")}


def restart_leader(cluster):
    cluster.kill("meta-0")
    cluster.start_nodes("meta-0")
    cluster.wait_until_live("meta-0")


@pytest.mark.parametrize("is_drained", [False, True], ids=["sigterm", "drain"])
def test_a_paced_replacement_keeps_the_version_of_a_newer_backup(
    create_cluster, tmp_path, is_drained
):
    with create_cluster(meta_count=1, worker_count=4) as cluster:
        for version in (1, 2):
            digest = cluster.run_job(version)["digest"]
            cluster.run("cluster", "backup", "--output", tmp_path / f"backup-{version}")
        cluster.run("cluster", "restore", tmp_path / "backup-1")
        cluster.wait_until_live(*cluster.list_nodes())
        for name in cluster.list_nodes("worker"):
            if is_drained:
                cluster.run("cluster", "drain", name)
                wait_until(lambda name=name: get_state(cluster, name) == "drained")
            else:
                cluster.get_process(name).terminate()
                wait_until(lambda name=name: has_exited(cluster.get_process(name)))
            cluster.kill(name, wipe=True)
            cluster.start_nodes(name)
            cluster.run("cluster", "drain", name, "--undo")
            cluster.wait_until_live(name)
            wait_until(lambda: cluster.get_status()["under_replicated"] == 0, "the repair")

        # Only the new copies are left, and their nodes must remember to retain them.
        cluster.close()
        cluster.start()
        cluster.wait_for_garbage_collection()
        cluster.run("cluster", "restore", tmp_path / "backup-2")
        assert cluster.export_digest("m@2") == digest


@pytest.mark.parametrize("is_next_job_refused", [False, True], ids=["commit", "candidate"])
def test_the_expiry_of_a_restored_candidate_keeps_its_promotion_in_a_newer_backup(
    create_cluster, tmp_path, is_next_job_refused
):
    with create_cluster(meta_count=1, worker_count=3) as cluster:
        job_id = cluster.run_json(*REFUSED_JOB, expected_exit_code=None)["job_id"]
        cluster.run("cluster", "backup", "--output", tmp_path / "older")
        digest = cluster.run_json("model", "promote", "m", "--job", job_id)["digest"]
        cluster.run("cluster", "backup", "--output", tmp_path / "newer")
        blob_names = list_blob_names(cluster)
        cluster.run("cluster", "restore", tmp_path / "older")
        if is_next_job_refused:
            cluster.run(*REFUSED_JOB, "--seed=2", expected_exit_code=None)
        else:
            cluster.run_job(2)
        assert job_id not in cluster.run("model", "candidates").stdout
        cluster.wait_for_garbage_collection()
        assert blob_names <= list_blob_names(cluster)
        cluster.run("cluster", "restore", tmp_path / "newer")
        assert cluster.export_digest("m@1") == digest


@pytest.mark.parametrize("is_candidate", [False, True], ids=["version", "candidate"])
def test_a_deleted_version_leaves_no_retained_shard_on_a_worker_that_was_down(
    create_cluster, tmp_path, is_candidate
):
    with create_cluster(meta_count=1, worker_count=4) as cluster:
        if is_candidate:
            cluster.run(*REFUSED_JOB, expected_exit_code=None)
        else:
            cluster.run_job(1)
        cluster.run("cluster", "backup", "--output", tmp_path / "backup")
        absent_worker = min(cluster.list_worker_blobs()).parents[1].name
        cluster.kill(absent_worker)
        cluster.run("cluster", "restore", tmp_path / "backup")
        cluster.wait_until_live(*(set(cluster.list_nodes()) - {absent_worker}))
        cluster.run("model", "delete", "m", "--all")

        def list_holders():
            return {path.parents[1].name for path in cluster.list_worker_blobs()}

        wait_until(lambda: list_holders() == {absent_worker}, "the deletion")
        restart_leader(cluster)
        cluster.start_nodes(absent_worker)
        wait_until(lambda: not list_blob_names(cluster), "the deletion on the returned worker")


def test_a_deletion_before_a_restore_does_not_release_a_later_version(create_cluster, tmp_path):
    def restore_backup(name):
        cluster.run("cluster", "restore", tmp_path / name)
        cluster.wait_until_live(*cluster.list_nodes())

    with create_cluster(meta_count=1, worker_count=3) as cluster:
        cluster.run_job(1)
        cluster.run("cluster", "backup", "--output", tmp_path / "first")
        restore_backup("first")
        cluster.run("model", "delete", "m", "--all")
        wait_until(lambda: not list_blob_names(cluster), "the deletion")
        cluster.run("cluster", "backup", "--output", tmp_path / "older")
        digest = cluster.run_job(1)["digest"]  # It has the same shards.
        cluster.run("cluster", "backup", "--output", tmp_path / "newer")
        restore_backup("older")
        cluster.wait_for_garbage_collection()
        restore_backup("newer")
        assert cluster.export_digest("m") == digest
