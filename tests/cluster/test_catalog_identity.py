"""No version is deleted, and no number reused, under an empty, foreign or outdated catalog."""

import contextlib
import json
import shutil
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import xxhash
from support.catalog_cluster import JOB
from support.local_cluster import REPOSITORY, run_dsgd, wait_until

MISMATCH = "belongs to catalog"
NO_CATALOG = "have no catalog"


def replace_directory(target, source):
    shutil.rmtree(target)
    source.rename(target)


@pytest.mark.parametrize("is_foreign", [False, True], ids=["created", "foreign"])
def test_workers_refuse_the_leader_of_another_catalog(create_cluster, tmp_path, is_foreign):
    cluster = create_cluster()
    with cluster:
        digest = cluster.run_job(1)["digest"]
    blobs = cluster.list_worker_blobs()
    meta_directory = cluster.get_data_directory("meta-0")
    meta_directory.rename(tmp_path / "volume")
    if is_foreign:
        other = create_cluster()
        other.update_config("meta-0", cluster_id=cluster.read_config("meta-0")["cluster_id"])
        with other:
            other.run_job(2)
        other.get_data_directory("meta-0").rename(meta_directory)

    cluster.start_nodes(*cluster.list_nodes())
    cluster.delete_creation_marker()
    assert cluster.run_json("cluster", "create") == {"created": not is_foreign}
    for name in cluster.list_nodes("worker"):
        cluster.wait_for_log(name, MISMATCH)
    assert MISMATCH in cluster.get_status()["warnings"][0]
    for command in [] if is_foreign else [("model", "list"), ("submit", *JOB, "--model", "m")]:
        assert MISMATCH in cluster.run(*command, expected_exit_code=1).stderr

    cluster.kill("meta-0")
    replace_directory(meta_directory, tmp_path / "volume")
    cluster.start_nodes("meta-0")
    cluster.wait_until_live(*cluster.list_nodes())
    assert cluster.list_worker_blobs() == blobs
    assert cluster.export_digest("m") == digest


def test_create_refuses_meta_nodes_without_their_volumes(create_cluster, tmp_path):
    """No worker runs, so no node knows of the catalog."""
    cluster = create_cluster()
    with cluster:
        cluster.run_job(1)
    cluster.get_data_directory("meta-0").rename(tmp_path / "volume")
    cluster.start_nodes("meta-0")
    assert "has had a catalog" in cluster.run("cluster", "create", expected_exit_code=1).stderr
    assert NO_CATALOG in cluster.run("submit", *JOB, "--model=m", expected_exit_code=1).stderr
    cluster.delete_creation_marker()
    assert cluster.run_json("cluster", "create") == {"created": True}


def test_create_has_a_marker_for_a_piped_cluster_file(create_cluster, tmp_path, monkeypatch):
    def create_catalog(**options):
        command = ["cluster", "create", "--cluster=/dev/stdin"]
        return run_dsgd(*command, input=Path(cluster.cluster_file).read_text(), **options)

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = create_cluster()
    cluster.start_nodes("meta-0")
    assert "Created" in create_catalog().stdout
    cluster.kill("meta-0", wipe=True)
    cluster.start_nodes("meta-0")
    (marker,) = (tmp_path / "state/dsgd").iterdir()
    assert f"delete {marker}" in create_catalog(expected_exit_code=1).stderr
    assert "has had a catalog" in cluster.run("cluster", "create", expected_exit_code=1).stderr
    marker.unlink()
    assert "Created" in create_catalog().stdout


def test_a_meta_node_that_lost_only_etcd_creates_no_catalog(create_cluster, tmp_path):
    cluster = create_cluster()
    with cluster:
        digest = cluster.run_job(1)["digest"]
    etcd_directory = cluster.get_data_directory("meta-0") / "meta"
    etcd_directory.rename(tmp_path / "volume")
    cluster.start_nodes(*cluster.list_nodes())
    cluster.delete_creation_marker()
    assert MISMATCH in cluster.run("cluster", "create", expected_exit_code=1).stderr
    assert NO_CATALOG in cluster.run("model", "list", expected_exit_code=1).stderr
    cluster.close()
    replace_directory(etcd_directory, tmp_path / "volume")
    with cluster:
        assert cluster.export_digest("m") == digest


def test_a_meta_node_with_another_cluster_id_does_not_lead(create_cluster):
    with create_cluster(meta_count=3) as cluster:
        digest = cluster.run_job(1)["digest"]
        cluster.kill("meta-2", wipe=True)
        cluster.update_config("meta-2", cluster_id="other")
        cluster.start_nodes("meta-2")
        cluster.wait_for_log("meta-2", "Correct cluster_id")
        assert cluster.request("meta-2", "/v1/models")[0] == 503
        assert cluster.export_digest("m") == digest


@pytest.mark.parametrize("are_workers_restarted", [False, True])
def test_a_restored_backup_deletes_no_shard_and_reuses_no_number(
    create_cluster, tmp_path, are_workers_restarted
):
    cluster = create_cluster()
    meta_directory = cluster.get_data_directory("meta-0")
    publication = ("--publish", tmp_path / "root/{version}")
    with cluster:
        cluster.run_job(1)
    shutil.copytree(meta_directory, tmp_path / "backup")
    cluster.start()
    lost_job = cluster.run_job(2, *publication)
    lost_term = cluster.get_status()["term"]
    blobs = cluster.list_worker_blobs()

    names = cluster.list_nodes("" if are_workers_restarted else "meta")
    cluster.kill(*names)
    meta_directory.rename(tmp_path / "newest")
    (tmp_path / "backup").rename(meta_directory)
    cluster.start_nodes(*names)
    cluster.wait_until_live(*cluster.list_nodes())
    job = cluster.run_job(3, *publication)
    assert job["version"] > lost_job["version"] and job["job_id"] > lost_job["job_id"]
    assert cluster.get_status()["term"] > lost_term
    assert json.loads((tmp_path / "root/latest.json").read_text())["digest"] == job["digest"]
    assert cluster.export_digest(f"m@{job['version']}") == job["digest"]
    cluster.close()
    with cluster:
        cluster.wait_for_garbage_collection()
        assert cluster.list_worker_blobs() >= blobs

    replace_directory(meta_directory, tmp_path / "newest")
    with cluster:
        assert cluster.export_digest("m@2") == lost_job["digest"]
        assert cluster.run_job(4)["version"] > job["version"]


def prepare_upgrade_with_old_backup(cluster, tmp_path):
    """Returns the blobs of m@1, and the job of m@2, which only `tmp_path / "newest"` records."""
    with tarfile.open(REPOSITORY / "tests/fixtures/format-3.tar.xz") as archive:
        archive.extractall(tmp_path / "stored", filter="data")
    cluster_id = json.loads((tmp_path / "stored/expected.json").read_text())["cluster_id"]
    for name in cluster.list_nodes():
        cluster.update_config(name, cluster_id=cluster_id)
        (tmp_path / "stored" / name).rename(cluster.get_data_directory(name))
    meta_directory = cluster.get_data_directory("meta-0")
    cluster.has_catalog = True
    with cluster:
        cluster.run_job(98, model="other")  # Any unfinished job of the archive ends first.
        stored_blobs = cluster.list_worker_blobs()
        cluster.run_job(1)
        first_blobs = cluster.list_worker_blobs() - stored_blobs
    shutil.copytree(meta_directory, tmp_path / "backup")
    with cluster:
        lost_job = cluster.run_job(2)
    meta_directory.rename(tmp_path / "newest")
    (tmp_path / "backup").rename(meta_directory)
    # Releases before 0.5.0 wrote neither these files nor owner markers.
    for pattern in ("*/catalog", "*/adopted_blobs", "*/blobs/*"):
        for path in cluster.directory.glob(pattern):
            if path.suffix != ".blob":
                path.unlink()
    return first_blobs, lost_job


def test_an_upgrade_with_an_old_backup_deletes_only_known_shards(create_cluster, tmp_path):
    cluster = create_cluster()
    first_blobs, lost_job = prepare_upgrade_with_old_backup(cluster, tmp_path)
    with cluster:
        cluster.wait_for_garbage_collection()
    with cluster:
        assert first_blobs & cluster.list_worker_blobs()
        cluster.run("model", "delete", "m", "--all")
        wait_until(lambda: first_blobs.isdisjoint(cluster.list_worker_blobs()), "the deletion")
    # The export must depend on the workers' copies.
    for path in (tmp_path / "newest/blobs").iterdir():
        path.unlink()
    replace_directory(cluster.get_data_directory("meta-0"), tmp_path / "newest")
    with cluster:
        assert cluster.export_digest("m@2") == lost_job["digest"]


def test_a_restore_advances_the_numbers_of_an_upgraded_old_backup(create_cluster, tmp_path):
    """Workers of releases before 0.5.0 stored no counters, so only the operator knows it is old."""
    cluster = create_cluster()
    _, lost_job = prepare_upgrade_with_old_backup(cluster, tmp_path)
    cluster.start_nodes("meta-0")
    cluster.run("cluster", "backup", "--output", tmp_path / "catalog", "--cluster-timeout", 60)
    cluster.run("cluster", "restore", tmp_path / "catalog")
    cluster.start_nodes(*cluster.list_nodes("worker"))
    job = cluster.run_job(3)
    assert job["version"] > lost_job["version"] and job["job_id"] > lost_job["job_id"]


def drain_worker(cluster, name):
    def is_drained():
        nodes = cluster.get_status()["nodes"]
        return {node["name"]: node["state"] for node in nodes}[name] == "drained"

    cluster.run("cluster", "drain", name)
    wait_until(is_drained)


def count_other_holders(cluster, blob):
    return sum(path.name == blob.name and path != blob for path in cluster.list_worker_blobs())


@pytest.mark.parametrize("deletes_during_drain", [False, True])
def test_an_upgraded_worker_is_drained_once_its_unknown_shards_have_moved(
    create_cluster, tmp_path, deletes_during_drain
):
    cluster = create_cluster()
    first_blobs, _ = prepare_upgrade_with_old_backup(cluster, tmp_path)
    blobs = set(cluster.get_data_directory("worker-0").glob("blobs/*.blob"))
    assert blobs - first_blobs
    cluster.worker_count = 4
    with cluster:
        if deletes_during_drain:
            cluster.run("cluster", "drain", "worker-0")
            cluster.run("model", "delete", "m", "--all")
            blobs -= first_blobs
        drain_worker(cluster, "worker-0")
        assert all(count_other_holders(cluster, blob) >= 3 for blob in blobs)

        if not deletes_during_drain:
            cluster.run("model", "delete", "m", "--all")
        wait_until(lambda: first_blobs.isdisjoint(cluster.list_worker_blobs()), "the deletion")


def test_a_late_volume_shows_that_a_backup_is_old(create_cluster, tmp_path):
    cluster = create_cluster(worker_count=1)
    meta_directory, worker_directory = map(cluster.get_data_directory, ("meta-0", "worker-0"))
    with cluster:
        digest = cluster.run_job(1)["digest"]
    shutil.copytree(meta_directory, tmp_path / "backup")
    with cluster:
        cluster.run_job(2)
    blobs = cluster.list_worker_blobs()
    replace_directory(meta_directory, tmp_path / "backup")
    worker_directory.rename(tmp_path / "volume")
    (tmp_path / "mount-point").mkdir()
    worker_directory.symlink_to(tmp_path / "mount-point")
    with cluster:
        (tmp_path / "link").symlink_to(tmp_path / "volume")
        (tmp_path / "link").rename(worker_directory)
        cluster.wait_for_log("meta-0", "the catalog has lost writes")
        assert cluster.export_digest("m@1") == digest
        cluster.wait_for_garbage_collection()
    with cluster:
        cluster.wait_for_garbage_collection()
        assert cluster.list_worker_blobs() >= blobs


def test_shards_that_are_moved_back_without_their_catalog_are_kept(create_cluster, tmp_path):
    cluster = create_cluster(worker_count=1)
    with cluster:
        cluster.run_job(1)
    blobs = cluster.list_worker_blobs()
    for name in cluster.list_nodes():
        cluster.get_data_directory(name).rename(tmp_path / name)
    cluster.has_catalog = False
    cluster.delete_creation_marker()
    with cluster:
        for path in blobs:
            (tmp_path / "worker-0/blobs" / path.name).rename(path)
        cluster.wait_for_log("worker-0", "blobs have appeared")
        cluster.wait_for_garbage_collection()
    with cluster:
        for _ in range(2):  # The first job can delay the deletion of other blobs.
            cluster.wait_for_garbage_collection()
        assert cluster.list_worker_blobs() == blobs


@pytest.mark.parametrize("pattern", ["*", "*.blob"])
def test_shards_that_are_merged_into_a_stopped_node_are_kept(create_cluster, pattern):
    cluster = create_cluster(worker_count=1)
    with cluster:
        cluster.run_job(1)
    with create_cluster(worker_count=1) as other:
        other.kill("worker-0")
        source, target = (entry.directory / "worker-0/blobs" for entry in (cluster, other))
        for path in source.glob(pattern):
            shutil.copy(path, target)
        for _ in range(2):
            other.start_nodes("worker-0")
            other.wait_for_garbage_collection()
            other.kill("worker-0")
        assert other.list_worker_blobs() == {target / path.name for path in source.glob("*.blob")}

        other.close()
        for path in other.directory.glob("*/retained_blobs"):
            path.unlink()
        other.start()
        wait_until(lambda: not list(target.iterdir()), "the deletion of shards and markers")


def test_a_restored_backup_repeats_no_job_and_abandons_no_shard(create_cluster, tmp_path):
    cluster = create_cluster(meta_count=1, worker_count=4)
    meta_directory = cluster.get_data_directory("meta-0")
    publication = ("--publish", tmp_path / "root/{version}", "--keep-versions", 1, "--overwrite")
    with cluster:
        cluster.run_job(1, model="other")
        cluster.kill(*cluster.list_nodes("worker"))
        old_job_id = cluster.run_json("submit", *JOB, "--model", "m", *publication)["job_id"]
    shutil.copytree(meta_directory, tmp_path / "backup")
    with cluster:
        digest = cluster.run_job(2, *publication)["digest"]
    replace_directory(meta_directory, tmp_path / "backup")
    with cluster:
        assert "lost writes" in cluster.run("job", "wait", old_job_id, expected_exit_code=1).stderr
        assert json.loads((tmp_path / "root/latest.json").read_text())["digest"] == digest
        newest_blob = max(cluster.list_worker_blobs(), key=lambda path: path.stat().st_mtime)
        drain_worker(cluster, newest_blob.parents[1].name)
        assert count_other_holders(cluster, newest_blob) == 3


def test_a_restored_backup_does_not_run_a_cancelled_job(create_cluster, tmp_path):
    cluster = create_cluster()
    with cluster:
        cluster.run_job(1)
        cluster.kill(*cluster.list_nodes("worker"))
        job_id = cluster.run_json("submit", *JOB, "--model", "m")["job_id"]
    shutil.copytree(cluster.get_data_directory("meta-0"), tmp_path / "backup")
    cluster.start_nodes("meta-0")
    cluster.run("job", "cancel", job_id)
    cluster.start_nodes(*cluster.list_nodes("worker"))
    cluster.run("model", "delete", "m", "--all")
    wait_until(lambda: not cluster.list_worker_blobs(), "the workers to obey this leader")
    cluster.close()
    replace_directory(cluster.get_data_directory("meta-0"), tmp_path / "backup")
    with cluster:
        assert "lost writes" in cluster.run("job", "wait", job_id, expected_exit_code=1).stderr


def test_no_request_is_answered_from_an_empty_disk(create_cluster):
    cluster = create_cluster()
    cluster.start()
    cluster.run_job(2)
    cluster.kill("meta-0", wipe=True)
    cluster.start_nodes("meta-0")

    def request_rollback():
        with contextlib.suppress(OSError):
            status, body = cluster.request("meta-0", "/v1/models/m/rollback", {"version": 1})
            return status != 503 and json.loads(body)

    reply = wait_until(request_rollback, interval=0)
    assert NO_CATALOG in str(reply)


def test_a_backup_that_is_restored_without_workers_reuses_no_job_id(create_cluster, tmp_path):
    cluster = create_cluster()
    with cluster:
        cluster.run_job(1)
    shutil.copytree(cluster.get_data_directory("meta-0"), tmp_path / "backup")
    with cluster:
        lost_job_id = cluster.run_job(2)["job_id"]
    replace_directory(cluster.get_data_directory("meta-0"), tmp_path / "backup")
    cluster.start_nodes("meta-0")
    cluster.wait_until_live("meta-0")
    assert cluster.run_json("submit", *JOB, "--model", "m")["job_id"] != lost_job_id


def test_empty_meta_disks_accept_no_job_beside_an_empty_worker(create_cluster):
    cluster = create_cluster()
    cluster.start()
    cluster.run_job(1)
    cluster.kill("worker-1")
    cluster.kill("meta-0", "worker-0", wipe=True)
    for _ in range(2):  # The first start leaves no catalog behind.
        cluster.start_nodes("meta-0", "worker-0")
        for command in [("submit", *JOB, "--model", "m"), ("model", "list"), ("cluster", "status")]:
            result = cluster.run(*command, "--cluster-timeout", 120, expected_exit_code=1)
            assert NO_CATALOG in result.stderr
        assert b"dsgd_is_leader 0" in cluster.request("meta-0", "/metrics")[1]
        cluster.kill("meta-0", "worker-0")


def test_create_waits_for_the_meta_nodes_and_changes_no_catalog(create_cluster):
    cluster = create_cluster(meta_count=3)
    with ThreadPoolExecutor() as executor:
        creations = [executor.submit(cluster.run_json, "cluster", "create") for _ in range(3)]
        cluster.start_nodes(*cluster.list_nodes())
        assert sum(creation.result()["created"] for creation in creations) <= 1
    cluster.wait_until_live(*cluster.list_nodes())
    job = cluster.run_job(1)
    assert (job["job_id"], job["version"]) == ("job-000001", 1)
    assert cluster.run_json("cluster", "create") == {"created": False}
    assert cluster.export_digest("m") == job["digest"]


def test_cluster_start_creates_a_catalog_only_in_a_new_directory(start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 1)
    cluster.kill(*cluster.list_nodes(), wipe=True)
    start = ("cluster", "start", "--directory", cluster.directory)
    assert NO_CATALOG in cluster.run(*start, expected_exit_code=1).stderr
    assert cluster.run_json("cluster", "create") == {"created": True}
    cluster.run(*start)


@pytest.mark.parametrize("is_missing", [False, True], ids=["damaged", "missing"])
def test_a_node_without_a_valid_catalog_file_keeps_only_unknown_shards(create_cluster, is_missing):
    cluster = create_cluster()
    with cluster:
        cluster.run_job(1)
    path = cluster.get_data_directory("worker-0") / "catalog"
    path.write_text(path.read_text().replace('"catalog_id":"', '"catalog_id":"0'))
    if is_missing:
        path.unlink()
    known_blobs = cluster.list_worker_blobs()
    unknown_blob = path.parent / f"blobs/{xxhash.xxh3_128_hexdigest(b'shard')}.blob"
    unknown_blob.write_bytes(b"shard")
    with cluster:
        cluster.run("model", "delete", "m", "--version", 1)
        wait_until(lambda: known_blobs.isdisjoint(cluster.list_worker_blobs()), "the deletion")
        cluster.wait_for_garbage_collection()
        assert unknown_blob.exists()


def test_the_next_leader_deletes_the_retained_shards_of_a_deleted_version(create_cluster, tmp_path):
    cluster = create_cluster()
    with cluster:
        cluster.run_job(1)
    (cluster.get_data_directory("worker-0") / "catalog").unlink()

    def is_manifest_deleted():
        cluster.run("cluster", "backup", "--output", tmp_path / "backup")
        records = json.loads((tmp_path / "backup").read_text())["records"]
        return not any(key.startswith("catalog/versions/m/") for key in records)

    with cluster:
        assert not is_manifest_deleted()
        cluster.run("model", "delete", "m", "--version", 1)
        wait_until(is_manifest_deleted, "the deletion of the manifest")
        cluster.kill("meta-0")  # The leader deletes shards 3 s after their manifest.
        cluster.start_nodes("meta-0")
        wait_until(lambda: not cluster.list_worker_blobs(), "the deletion of the shards")


@pytest.mark.parametrize("archive_name", ["format-1", "format-2", "format-3", "format-4"])
def test_directories_of_earlier_releases_are_adopted(create_cluster, tmp_path, archive_name):
    stored = tmp_path / "stored"
    with tarfile.open(REPOSITORY / f"tests/fixtures/{archive_name}.tar.xz") as archive:
        archive.extractall(stored, filter="data")
    cluster_id = json.loads((stored / "expected.json").read_text())["cluster_id"]
    digest = json.loads((stored / "models/ratings/model.json").read_text())["digest"]
    cluster = create_cluster()
    for name in cluster.list_nodes():
        cluster.update_config(name, cluster_id=cluster_id)
    for name in cluster.list_nodes("worker"):
        (stored / name).rename(cluster.get_data_directory(name))
    blobs = cluster.list_worker_blobs()

    # The meta node's volume is not mounted at the first start, and a catalog is created by mistake.
    cluster.start_nodes(*cluster.list_nodes())
    cluster.create_catalog()
    for name in cluster.list_nodes("worker"):
        cluster.wait_for_log(name, MISMATCH)
    cluster.close()
    assert cluster.list_worker_blobs() == blobs

    # The second start ends after the leader's adoption, and during that of a worker.
    replace_directory(cluster.get_data_directory("meta-0"), stored / "meta-0")
    cluster.start_nodes("meta-0")
    cluster.wait_until_live("meta-0")
    cluster.close()
    (cluster.get_data_directory("worker-0") / "catalog.new").write_text('{"catalog_id":')

    with cluster:
        assert cluster.export_digest("ratings@1") == digest
        assert cluster.run_job(1)["version"] == 1
        for name in cluster.list_nodes():
            path = cluster.get_data_directory(name) / "catalog"
            wait_until(path.exists, f"the adoption of {name}")
            assert f"legacy-{cluster_id}" in path.read_text()


def test_an_upgraded_cluster_gets_no_second_catalog(create_cluster):
    with create_cluster() as cluster:
        cluster.delete_creation_marker()  # As in release 0.6.0.
    cluster.run("cluster", "replace-credentials", "--directory", cluster.directory)
    cluster.get_data_directory("meta-0").rename(cluster.directory / "volume")
    with contextlib.closing(cluster):
        cluster.start_nodes("meta-0")
        assert "has had a catalog" in cluster.run("cluster", "create", expected_exit_code=1).stderr
