"""Repeated publications, and a PyArrow reader that is listing a table while it changes."""

import os
import signal
import subprocess
import sys

import psutil
import pyarrow.parquet as pq
import pytest
from support.local_cluster import build_preload_library, wait_until
from support.s3_server import read_tree

JOB = ["synthetic:ratings=20000", "--rank", 4, "--epochs", 1, "--grid-size", 4, "--wait"]
READER = """
import sys, pyarrow.parquet
try:
    print(len(pyarrow.parquet.read_table(sys.argv[1])))
except OSError:
    print("error")
"""
OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PyArrow skips files that vanish while it lists"
)


@pytest.fixture(scope="module")
def read_during(tmp_path_factory):
    """Returns a function that gives the row count that the reader got, or None for an error."""
    library = build_preload_library("listing_hook", tmp_path_factory.mktemp("hook"))

    def read_table(table, change_table):
        environment = os.environ | {"LD_PRELOAD": library, "LISTING_HOOK_DIRECTORY": str(table)}
        command = [sys.executable, "-c", READER, table]
        with psutil.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as reader:
            try:
                wait_until(lambda: reader.status() == psutil.STATUS_STOPPED, "the listing")
                change_table()
            finally:
                reader.send_signal(signal.SIGCONT)
            output = reader.stdout.read().strip()
        return None if output == "error" else int(output)

    return read_table


@pytest.mark.parametrize("kind", ["versioned", "fixed", "export"])
def test_writing_the_same_model_again_does_not_disturb_a_reader(
    shared_cluster, read_during, tmp_path, kind
):
    location = tmp_path / ("{version}" if kind == "versioned" else "1")
    shared_cluster.run("submit", *JOB, "--model", kind, "--publish", location)
    table = tmp_path / "1/users.parquet"
    command = ["export", kind, "--output"] if kind == "export" else ["publish", kind]
    row_count = read_during(table, lambda: shared_cluster.run("model", *command, location))
    assert row_count == len(pq.read_table(table)) > 0


def test_a_repeated_publication_keeps_the_recommendations(shared_cluster, tmp_path):
    location = tmp_path / "{version}"
    options = ["--publish", tmp_path / "first", "--publish-top-k", 3]
    shared_cluster.run("submit", *JOB, "--model", "top", *options)
    for options in ([], ["--top-k", 3]):
        shared_cluster.run("model", "publish", "top", location, *options)
    files = read_tree(tmp_path)
    assert "1/recommendations.parquet/_SUCCESS" in files
    for options in ([], ["--top-k", 4]):
        result = shared_cluster.run(
            "model", "publish", "top", location, *options, expected_exit_code=1
        )
        assert "another top-k" in result.stderr
        assert read_tree(tmp_path) == files


def test_a_repeated_publication_repairs_only_damaged_parts(shared_cluster, tmp_path):
    location = tmp_path / "{version}"
    shared_cluster.run("submit", *JOB, "--model", "repair", "--publish", location)
    files = read_tree(tmp_path)
    missing, damaged, intact, _ = sorted((tmp_path / "1/users.parquet").iterdir())
    missing.unlink()
    damaged.write_bytes(damaged.read_bytes()[::-1])
    inode = intact.stat().st_ino
    shared_cluster.run("model", "publish", "repair", location)
    assert read_tree(tmp_path) == files
    assert intact.stat().st_ino == inode


@OPEN_BUG
@pytest.mark.parametrize("kind", ["exchanged", "expired"])
def test_a_reader_of_a_removed_model_gets_a_whole_table_or_an_error(
    shared_cluster, read_during, tmp_path, kind
):
    location = tmp_path / ("{version}" if kind == "expired" else "1")
    job = ["submit", *JOB, "--model", kind, "--publish", location, "--keep-versions", 1]
    shared_cluster.run(*job)
    table = tmp_path / "1/users.parquet"
    expected_count = len(pq.read_table(table))
    assert read_during(table, lambda: shared_cluster.run(*job, "--seed", 9)) in (
        expected_count,
        None,
    )
