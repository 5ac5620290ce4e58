"""Repeated publications, and a PyArrow reader that is listing a table while it changes."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pandas
import psutil
import pyarrow.parquet as pq
import pytest
from support.local_cluster import REPOSITORY, build_preload_library, wait_until
from support.s3_server import read_tree

JOB = ["synthetic:ratings=20000", "--rank", 4, "--epochs", 1, "--grid-size", 4, "--wait"]
READER = """
import sys, pyarrow.parquet
try:
    print(len(pyarrow.parquet.read_table(sys.argv[1])))
except OSError:
    print("error")
"""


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


def test_the_manuals_reader_fails_if_retention_overtakes_it(shared_cluster, tmp_path, monkeypatch):
    def publish_version():
        options = ["--publish", tmp_path / "published/{version}", "--publish-top-k", 3]
        shared_cluster.run("submit", *JOB, "--model", "followed", *options, "--keep-versions", 2)

    def read_during_retention(path):
        """PyArrow returns the parts that it has found before the deletion."""
        first_part = pq.read_table(min(Path(path).glob("*.parquet"))).to_pandas()
        for _ in range(2):
            publish_version()
        return first_part

    manual = (REPOSITORY / "docs/manual.md").read_text()
    reader = re.search(r"### Following the newest version.*?```python(.*?)print", manual, re.DOTALL)
    publish_version()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(pandas, "read_parquet", read_during_retention)
    with pytest.raises(FileNotFoundError, match=r"model\.json"):
        exec(reader[1], {})


class PartialTableError(Exception):
    """PyArrow has returned some of a table's rows."""


@pytest.mark.xfail(strict=True, raises=PartialTableError, reason="PyArrow skips missing files")
def test_a_plain_reader_fails_if_retention_overtakes_it(shared_cluster, read_during, tmp_path):
    def publish_versions():
        options = ["--model=overtaken", "--publish", tmp_path / "{version}", "--keep-versions=2"]
        for _ in range(2):
            shared_cluster.run("submit", *JOB, *options)

    publish_versions()
    table = tmp_path / "2/users.parquet"
    expected_count = len(pq.read_table(table))
    if (row_count := read_during(table, publish_versions)) not in (None, expected_count):
        raise PartialTableError(row_count)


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


@pytest.mark.parametrize("kind", ["submit", "publish", "export", "train", "recommend", "expired"])
def test_only_overwrite_removes_a_table_that_a_reader_may_be_listing(
    shared_cluster, read_during, tmp_path, kind
):
    model, output = f"removed-{kind}", tmp_path / "1"

    def write_output(seed, *options, **run_options):
        job = [*JOB[:-1], "--seed", seed]
        submission = ["submit", *job, "--wait", "--model", model]
        if kind in ("publish", "export", "recommend"):
            shared_cluster.run(*submission)
        command = {
            "submit": [*submission, "--publish", output],
            "publish": ["model", "publish", model, output],
            "export": ["model", "export", model, "--output", output],
            "train": ["train", *job, "--output", output],
            "recommend": ["recommend", model, "--all-users", "--output", output],
            "expired": [*submission, "--publish", tmp_path / "{version}", "--keep-versions"],
        }[kind]
        if kind == "expired":
            command.append(2 if seed == 1 else 1)
        return shared_cluster.run(*command, *options, **run_options)

    def expect_refusal():
        assert "pass --overwrite" in write_output(2, expected_exit_code=1).stderr

    write_output(1)
    files = read_tree(tmp_path)
    table = output if kind == "recommend" else output / "users.parquet"
    assert read_during(table, expect_refusal) == len(pq.read_table(table)) > 0
    assert read_tree(tmp_path) == files
    write_output(2, "--overwrite")
    assert not files.keys() <= read_tree(tmp_path).keys()


def test_retention_keeps_the_version_that_a_reader_has_just_resolved(
    shared_cluster, read_during, tmp_path
):
    job = ["submit", *JOB, "--model", "kept", "--publish", tmp_path / "{version}"]
    job += ["--keep-versions", 2]
    shared_cluster.run(*job)
    table = tmp_path / "1/users.parquet"
    row_count = read_during(table, lambda: shared_cluster.run(*job, "--seed", 9))
    assert row_count == len(pq.read_table(table)) > 0


def test_another_top_k_needs_overwrite(shared_cluster, tmp_path):
    shared_cluster.run("submit", *JOB, "--model", "k", "--publish", tmp_path, "--publish-top-k", 3)
    files = read_tree(tmp_path)
    command = ["model", "publish", "k", tmp_path, "--request-id", "other-top-k", "--top-k"]
    assert "pass --overwrite" in shared_cluster.run(*command, 4, expected_exit_code=1).stderr
    assert read_tree(tmp_path) == files
    shared_cluster.run(*command, 4, "--overwrite")
    assert len(pq.read_table(tmp_path / "recommendations.parquet")["items"][0]) == 4
