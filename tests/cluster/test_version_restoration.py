"""Every worker loses its disk, and the versions come back from their publications."""

import shutil

import dsgd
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
    assert run_job("nightly", 2)["digest"] == expected_jobs[1]["digest"]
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
    shutil.rmtree(tmp_path / "2")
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

    wait_until(lambda: "version 1 has lost its known items" in cluster.read_log(leader))
    options = [tmp_path / "ranked", "--top-k", 3]
    result = cluster.run("model", "publish", "m@1", *options, expected_exit_code=1)
    assert "no record of its users' known items" in result.stderr
    assert cluster.run_json("model", "rollback", "m", "--version", 1)["version"] == 4
    for version in (2, 3):
        cluster.run("model", "delete", f"m@{version}")
    assert cluster.get_status()["unreadable_version_count"] == 0
    wait_until(lambda: cluster.get_status()["under_replicated"] == 0, "the deletion")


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
