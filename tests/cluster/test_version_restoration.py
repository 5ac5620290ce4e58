"""Every worker loses its disk, and the versions come back from their publications."""

import shutil

import dsgd
import pyarrow.fs
import pyarrow.parquet
import pytest
from support.local_cluster import DSGD_BINARY, wait_until
from support.ratings import read_files
from support.s3_server import s3_server  # noqa: F401

JOB = ["synthetic:ratings=200000", "--rank", 16, "--epochs", 2, "--grid-size", 4, "--wait"]
JOB += ["--validation-fraction", 0.1]


def erase_workers(cluster):
    cluster.kill(*cluster.list_nodes("worker"), wipe=True)
    cluster.start()


@pytest.mark.parametrize(("objective", "storage"), [("ratings", "local"), ("plays", "s3")])
def test_the_next_job_and_an_export_use_the_publication(
    start_cluster, tmp_path, request, monkeypatch, objective, storage
):
    root = tmp_path / "published"
    if storage == "s3":
        server = request.getfixturevalue("s3_server")
        for name, value in server.make_environment().items():
            monkeypatch.setenv(name, value)
        root = f"s3://{server.bucket}/published"
    cluster = start_cluster(3)

    def run_job(model, seed):
        options = ["--objective", objective, "--seed", seed, "--model", model]
        options += ["--warm-start", model, "--max-regression", 1]
        options += ["--publish", f"{root}/{model}/{{version}}"]
        return cluster.run_json("submit", *JOB, *options)

    expected_jobs = [run_job("clean", seed) for seed in (1, 2)]
    cluster.run("model", "export", "clean@1", "--output", tmp_path / "expected")
    cluster.run("model", "delete", "clean", "--all")
    for model in ("nightly", "exported"):
        run_job(model, 1)
    erase_workers(cluster)

    # The restoration takes longer than the client's timeout.
    options = ["--output", tmp_path / "actual", "--cluster-timeout", 4]
    cluster.run("model", "export", "exported", *options)
    assert read_files(tmp_path / "actual") == read_files(tmp_path / "expected")
    job = run_job("nightly", 2)
    assert job["digest"] == expected_jobs[1]["digest"]
    assert job["comparison"] == pytest.approx(expected_jobs[1]["comparison"])
    assert [
        (version["version"], version["digest"], version["availability"])
        for version in cluster.run_json("model", "versions", "nightly")
    ] == [(job["version"], job["digest"], "readable") for job in expected_jobs]
    wait_until(lambda: cluster.get_status()["under_replicated"] == 0, "three copies")
    assert cluster.get_status()["warnings"] == []


def test_every_interface_names_the_versions_that_cannot_be_read(
    start_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    cluster = start_cluster(3)
    job = ["submit", *JOB, "--model", "m"]
    cluster.run(*job, "--seed", 1, "--publish", tmp_path / "{version}", "--publish-top-k", 3)
    cluster.run(*job, "--seed", 2, "--publish", tmp_path / "{version}")
    cluster.run(*job, "--seed", 3)
    for name in ("2", ".dsgd-pairs-1"):
        shutil.rmtree(tmp_path / name)
    erase_workers(cluster)

    def list_availabilities():
        versions = dsgd.Cluster(cluster.cluster_file).list_versions("m")
        return [version["availability"] for version in versions]

    wait_until(lambda: list_availabilities() == ["readable", "unreadable", "unreadable"])
    versions = cluster.run_json("model", "versions", "m")
    assert f"cannot be restored from {tmp_path}/2" in versions[1]["availability_reason"]
    assert "has no publication" in versions[2]["availability_reason"]
    assert cluster.run("model", "versions", "m").stdout.count("unreadable") == 2
    status = cluster.run("cluster", "status")
    assert "m@3,2 cannot be read" in status.stdout + status.stderr
    leader = cluster.get_leader()
    assert b"m@3,2 cannot be read" in cluster.request(leader, "/")[1]
    assert b"2 (unreadable)" in cluster.request(leader, "/?model=m")[1]
    assert b"dsgd_unreadable_versions 2" in cluster.request(leader, "/metrics")[1]
    options = ["--output", tmp_path / "export", "--cluster-timeout", 3]
    result = cluster.run("model", "export", "m@2", *options, expected_exit_code=None)
    assert result.returncode != 0
    assert "cannot be restored" in result.stderr

    options = [tmp_path / "ranked", "--top-k", 3]
    result = cluster.run("model", "publish", "m@1", *options, expected_exit_code=1)
    assert "its users' known items have no copy" in result.stderr
    assert cluster.run_json("model", "rollback", "m", "--version", 1)["version"] == 4
    for version in (2, 3):
        cluster.run("model", "delete", f"m@{version}")
    assert cluster.get_status()["unreadable_version_count"] == 0
    wait_until(lambda: cluster.get_status()["under_replicated"] == 0, "the deletion")
    wait_until(lambda: cluster.get_status()["tolerated_failure_count"] == 2, "three copies")


def test_a_version_keeps_its_known_items_if_their_holders_return_late(start_cluster, tmp_path):
    cluster = start_cluster(6, "--meta-nodes", 3)
    job = ["synthetic:ratings=200000", "--rank", 16, "--epochs", 2, "--grid-size", 12, "--wait"]
    cluster.run("submit", *job, "--model=m", "--publish", tmp_path / "model", "--publish-top-k", 3)
    cluster.kill(*cluster.list_nodes("worker"))
    cluster.restart_node("worker-0")
    leader = cluster.get_leader()
    wait_until(lambda: "restored model" in cluster.read_log(leader), "the restoration")
    cluster.start()
    cluster.run("model", "publish", "m@1", tmp_path / "ranked", "--top-k", 3)


@pytest.mark.parametrize("storage", ["local", "s3"])
def test_a_rollback_gets_its_top_k_and_retention_deletes_the_pairs(
    start_cluster, tmp_path, request, monkeypatch, storage
):
    root = tmp_path / "published"
    filesystem, path = pyarrow.fs.LocalFileSystem(), str(root)
    if storage == "s3":
        server = request.getfixturevalue("s3_server")
        for name, value in server.make_environment().items():
            monkeypatch.setenv(name, value)
        filesystem, path = server.file_system, f"{server.bucket}/rolled-back"
        root = f"s3://{path}"

    def list_files():
        entries = filesystem.get_file_info(pyarrow.fs.FileSelector(path, recursive=True))
        return [entry.path.removeprefix(f"{path}/") for entry in entries if entry.is_file]

    def read_ranking(version):
        table_path = f"{path}/{version}/recommendations.parquet"
        return pyarrow.parquet.read_table(table_path, filesystem=filesystem)

    cluster = start_cluster(3, "--meta-nodes", 1)
    location = f"{root}/{{version}}"
    for seed in (1, 2):
        options = ["--seed", seed, "--publish", location, "--publish-top-k", 3]
        cluster.run("submit", *JOB, "--model", "m", *options)
    expected_ranking = read_ranking(1)
    erase_workers(cluster)

    cluster.run("model", "export", "m@1", "--output", tmp_path / "export")
    wait_until(lambda: cluster.get_status()["under_replicated"] == 0, "three copies")
    cluster.run("model", "rollback", "m", "--version", 1)
    cluster.run("model", "publish", "m", location, "--top-k", 3)
    assert read_ranking(3).equals(expected_ranking)
    cluster.run("submit", *JOB, "--model", "m", "--publish", location, "--keep-versions", 2)
    names = {name.split("/")[0] for name in list_files()}
    assert names == {"3", "4", ".dsgd-pairs-3", ".dsgd-pairs-4", "latest.json"}


@pytest.mark.parametrize("is_restored", [False, True], ids=["deleted", "restored"])
def test_retention_spares_the_publication_of_a_kept_version(start_cluster, tmp_path, is_restored):
    cluster = start_cluster(3, "--meta-nodes", 1)
    job = ["submit", *JOB, "--model", "m", "--publish", tmp_path / "root/{version}"]
    for seed in (1, 2):
        cluster.run(*job, "--seed", seed)
    cluster.run("cluster", "backup", "--output", tmp_path / "catalog.json")
    cluster.run(*job, "--seed", 3)
    if is_restored:
        cluster.run("cluster", "restore", tmp_path / "catalog.json")
    else:
        cluster.run("model", "delete", "m@3")
    newest = cluster.run_json(*job, "--seed", 4, "--keep-versions", 2)["version"]
    versions = [entry["version"] for entry in cluster.run_json("model", "versions", "m")]
    assert versions == [2, newest]
    published = {int(path.parent.name) for path in tmp_path.glob("root/*/model.json")}
    assert published == {2, 3, newest}


def test_retention_spares_the_only_copy_of_a_kept_rollback(start_cluster, tmp_path):
    def list_published_versions():
        return {int(path.parent.name) for path in tmp_path.glob("root/*/model.json")}

    cluster = start_cluster(3, "--meta-nodes", 1)
    job = ["submit", *JOB, "--model", "m", "--publish", tmp_path / "root/{version}"]
    job += ["--keep-versions", 2]
    for seed in (1, 2):
        cluster.run(*job, "--seed", seed)
    cluster.run("model", "rollback", "m", "--version", 1)
    cluster.run(*job, "--seed", 4)
    assert list_published_versions() == {1, 2, 4}
    cluster.run(*job, "--seed", 5)
    assert list_published_versions() == {4, 5}
