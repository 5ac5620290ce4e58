"""cluster backup and cluster restore."""

import json

import dsgd
import pytest
from support.local_cluster import wait_until


def list_versions(cluster):
    return [entry["version"] for entry in cluster.run_json("model", "versions", "m")]


def test_a_restore_replaces_a_running_catalog_and_reuses_no_number(create_cluster, tmp_path):
    publication = ("--publish", tmp_path / "root/{version}")
    with create_cluster(meta_count=3) as cluster:
        client = dsgd.Cluster(cluster.cluster_file)
        assert not client.create()
        first_job = cluster.run_job(1, *publication)
        ledger = cluster.run_json("job", "ledger", first_job["job_id"])
        client.back_up(tmp_path / "old")
        jobs = [cluster.run_job(2, *publication)]
        client.back_up(tmp_path / "new")
        for seed in (3, 4):  # One backup may be restored twice.
            client.restore(tmp_path / "old")
            assert list_versions(cluster) == [1]
            jobs.append(cluster.run_job(seed, *publication))
            assert jobs[-1]["version"] > jobs[-2]["version"]
            assert jobs[-1]["job_id"] > jobs[-2]["job_id"]
        assert cluster.export_digest("m@1") == first_job["digest"]
        assert cluster.run_json("job", "ledger", first_job["job_id"]) == ledger
        latest = json.loads((tmp_path / "root/latest.json").read_text())
        assert latest["digest"] == jobs[-1]["digest"]

        cluster.wait_for_garbage_collection()
        client.restore(tmp_path / "new")
        assert cluster.export_digest("m@2") == jobs[0]["digest"]


@pytest.mark.parametrize("is_created", [False, True], ids=["empty", "created"])
def test_a_restore_recovers_from_the_loss_of_all_meta_disks(create_cluster, tmp_path, is_created):
    with create_cluster(meta_count=3, worker_count=3) as cluster:
        digest = cluster.run_job(1)["digest"]
        cluster.run("cluster", "backup", "--output", tmp_path / "backup")
        lost_job = cluster.run_job(2)
        cluster.kill(*cluster.list_nodes("meta"), wipe=True)
        cluster.start_nodes(*cluster.list_nodes("meta"))
        if is_created:
            cluster.delete_creation_marker()
            cluster.run("cluster", "create")
            cluster.wait_until_live(*cluster.list_nodes("meta"))
        cluster.run("cluster", "restore", tmp_path / "backup", "--cluster-timeout", 60)
        cluster.wait_until_live(*cluster.list_nodes())
        assert cluster.export_digest("m") == digest
        job = cluster.run_job(3)
        assert job["version"] > lost_job["version"] and job["job_id"] > lost_job["job_id"]


def test_a_backup_never_replaces_that_of_another_catalog(create_cluster, tmp_path):
    command = ("cluster", "backup", "--output")
    path = tmp_path / "backup"
    with create_cluster() as cluster:
        path.touch()
        cluster.run(*command, path)
        digest = cluster.run_job(1)["digest"]
        cluster.run(*command, path)
        content = path.read_bytes()
        cluster.kill(*cluster.list_nodes("worker"))
        cluster.kill("meta-0", wipe=True)
        cluster.start_nodes("meta-0")
        cluster.delete_creation_marker()
        cluster.run("cluster", "create")
        result = cluster.run(*command, path, "--cluster-timeout=60", expected_exit_code=1)
        assert "is a backup of catalog" in result.stderr
        assert path.read_bytes() == content

        cluster.start_nodes(*cluster.list_nodes("worker"))
        wait_until(lambda: cluster.get_status()["warnings"], "a worker of the lost catalog")
        result = cluster.run(*command, tmp_path / "new", expected_exit_code=1)
        assert "belongs to catalog" in result.stderr
        cluster.run("cluster", "restore", path, "--cluster-timeout=60")
        cluster.wait_until_live(*cluster.list_nodes())
        assert cluster.export_digest("m") == digest


def test_a_restore_into_another_cluster_reuses_no_number(create_cluster, tmp_path):
    """No node of the second cluster has seen the numbers that were used after the backup."""
    with create_cluster() as cluster:
        cluster.run_job(1)
        cluster.run("cluster", "backup", "--output", tmp_path / "backup")
        lost_job = cluster.run_job(2)
    with create_cluster() as other:
        other.run("cluster", "restore", tmp_path / "backup")
        job = other.run_job(3)
        assert list_versions(other) == [1, job["version"]]
        assert job["version"] > lost_job["version"] and job["job_id"] > lost_job["job_id"]


def test_a_restore_fails_unfinished_jobs_and_takes_effect_once(create_cluster, tmp_path):
    with create_cluster() as cluster:
        endless_job = ("synthetic:ratings=500000", "--epochs", 10000, "--model", "endless")
        job_id = cluster.run_json("submit", *endless_job)["job_id"]
        wait_until(lambda: cluster.run_json("job", "status", job_id)["state"] == "training")
        cluster.run("cluster", "backup", "--output", tmp_path / "backup")
        restore = ("cluster", "restore", tmp_path / "backup", "--request-id", "first")
        cluster.run(*restore)
        assert "lost writes" in cluster.run("job", "wait", job_id, expected_exit_code=1).stderr
        version = cluster.run_job(1)["version"]
        cluster.run(*restore)
        assert list_versions(cluster) == [version]


def test_a_damaged_or_foreign_backup_changes_nothing(create_cluster, tmp_path):
    with create_cluster() as other:
        other.run("cluster", "backup", "--output", tmp_path / "foreign")
    with create_cluster() as cluster:
        cluster.run_job(1)
        cluster.run("cluster", "backup", "--output", tmp_path / "backup")
        text = (tmp_path / "backup").read_text()
        backup = json.loads(text)
        del backup["records"]["catalog/job_sequence"]
        for content in ("", "[]", text[:-100], json.dumps(backup), "[" * 100000):
            (tmp_path / "damaged").write_text(content)
            result = cluster.run("cluster", "restore", tmp_path / "damaged", expected_exit_code=2)
            assert "not an intact file" in result.stderr
        result = cluster.run("cluster", "restore", tmp_path / "foreign", expected_exit_code=1)
        assert "nothing was changed" in result.stderr
        assert cluster.run_job(2)["version"] == 2
