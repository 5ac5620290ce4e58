"""Repeated and interrupted exports to s3://, with and without s3:DeleteObject."""

import pyarrow.fs
import pytest
from support.local_cluster import run_dsgd
from support.s3_server import make_error_reply, run_proxy, s3_server  # noqa: F401

JOB = ["synthetic:ratings=20000", "--rank", 8, "--epochs", 1]


@pytest.fixture
def server(s3_server):  # noqa: F811
    return s3_server


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    """Has two versions of the model m."""
    for seed in (1, 2):
        shared_cluster.run("submit", *JOB, "--seed", seed, "--model", "m", "--wait")
    return shared_cluster


def run_export(cluster, environment, version, output, *options, expected_exit_code=0):
    arguments = [f"m@{version}", "--cluster", cluster.cluster_file, "--output", output, *options]
    return run_dsgd(
        "model", "export", *arguments, env=environment, expected_exit_code=expected_exit_code
    )


def read_files(location, file_system):
    entries = file_system.get_file_info(pyarrow.fs.FileSelector(location, recursive=True))
    return {
        entry.path.removeprefix(location): file_system.open_input_file(entry.path).read()
        for entry in entries
        if entry.is_file
    }


@pytest.fixture
def expected_files(cluster, tmp_path):
    run_export(cluster, None, 1, tmp_path / "model")
    return read_files(str(tmp_path / "model"), pyarrow.fs.LocalFileSystem())


def deny_deletion(method, path):
    return make_error_reply(403, "AccessDenied") if method == "DELETE" else None


def test_a_repeated_export_succeeds_and_another_is_refused(server, cluster, expected_files):
    prefix = f"{server.bucket}/repeated"
    environment = server.make_environment()
    run_export(cluster, environment, 1, f"s3://{prefix}")
    server.file_system.delete_file(prefix + min(expected_files))
    run_export(cluster, environment, 1, f"s3://{prefix}")
    for version, shard in [(2, "0/1"), (1, "1/2")]:
        options = [f"s3://{prefix}", "--shard", shard]
        result = run_export(cluster, environment, version, *options, expected_exit_code=1)
        assert "already holds a model with another digest or --shard" in result.stderr
    assert read_files(prefix, server.file_system) == expected_files
    for _ in range(2):
        run_export(cluster, environment, 1, f"s3://{prefix}-shard", "--shard", "1/2")


def deny_commit(method, path):
    is_commit = method in ("PUT", "POST") and "model.json" in path
    return make_error_reply(403, "AccessDenied") if is_commit else deny_deletion(method, path)


def test_an_interrupted_export_reserves_its_prefix(server, cluster, expected_files):
    prefix = f"{server.bucket}/replaced"
    with run_proxy(server, deny_commit) as environment:
        run_export(cluster, environment, 1, f"s3://{prefix}", expected_exit_code=1)
    files = read_files(prefix, server.file_system)
    result = run_export(
        cluster, server.make_environment(), 2, f"s3://{prefix}", expected_exit_code=1
    )
    assert "unfinished publication or export" in result.stderr
    assert read_files(prefix, server.file_system) == files
    run_export(cluster, server.make_environment(), 1, f"s3://{prefix}")
    assert read_files(prefix, server.file_system) == expected_files


def read_model_files(prefix, server):
    """Omits the claim, which stays without s3:DeleteObject."""
    files = read_files(prefix, server.file_system)
    return {path: content for path, content in files.items() if "/.dsgd-claim-" not in path}


def test_an_interrupted_export_is_completed_without_deleting(server, cluster, expected_files):
    prefix = f"{server.bucket}/interrupted"
    with run_proxy(server, deny_commit) as environment:
        run_export(cluster, environment, 1, f"s3://{prefix}", expected_exit_code=1)
    assert read_model_files(prefix, server).keys() == expected_files.keys() - {"/model.json"}
    with run_proxy(server, deny_deletion) as environment:
        run_export(cluster, environment, 1, f"s3://{prefix}")
        run_export(cluster, environment, 1, f"s3://{prefix}-shard", "--shard", "1/2")
        run_dsgd("train", *JOB, "--output", f"s3://{prefix}-trained", env=environment)
    assert read_model_files(prefix, server) == expected_files
