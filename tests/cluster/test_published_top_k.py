"""`--publish-top-k`, against `recommend --all-users` and the rows that the job read."""

import json
import os
import threading
from unittest import mock

import pandas as pd
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from support.local_cluster import wait_until
from support.ratings import create_ratings, read_files
from support.s3_server import run_proxy, s3_server  # noqa: F401

OPTIONS = ["--rank=8", "--epochs=2", "--grid-size=7"]


def read_expected_files(cluster, reference, ratings, output_directory):
    """Returns the export, with the table of `recommend --all-users` inside it."""
    cluster.run("model", "export", reference, "--output", output_directory)
    options = ["--all-users", "--top-k", 5, "--exclude-rated", ratings]
    table = output_directory / "recommendations.parquet"
    cluster.run("recommend", reference, *options, "--output", table)
    return read_files(output_directory)


def list_pairs(rows):
    return set(zip(rows.user_id, rows.item_id, strict=True))


def read_recommended_pairs(model_directory):
    table = pq.read_table(model_directory / "recommendations.parquet").to_pylist()
    return {(row["id"], item) for row in table for item in row["items"]}


def test_known_items_are_those_that_the_job_read(shared_cluster, tmp_path):
    cluster, target, ratings = shared_cluster, tmp_path / "model", tmp_path / "train.csv"
    train, test = create_ratings(user_count=600, item_count=3000)
    train.to_csv(ratings, index=False)
    test.to_csv(tmp_path / "test.csv", index=False)
    job = ["submit", ratings, *OPTIONS, "--validation", tmp_path / "test.csv", "--model=top"]
    result = cluster.run(*job, "--publish-top-k=5", expected_exit_code=2)
    assert "publish_top_k needs publish" in result.stderr
    cluster.run(*job, "--wait")  # Its stored segments lack the items' hashes.
    result = cluster.run("model", "publish", "top", target, "--top-k=5", expected_exit_code=1)
    assert "no record of its users' known items" in result.stderr

    cluster.run(*job, "--wait", "--publish", target, "--publish-top-k=5")
    pd.concat([train, test]).to_csv(tmp_path / "known.csv", index=False)
    files = read_expected_files(cluster, "top", tmp_path / "known.csv", tmp_path / "expected")
    assert read_files(target) == files
    pairs = read_recommended_pairs(target)
    assert len(pairs) == 5 * 600 and pairs.isdisjoint(list_pairs(train))
    assert pairs.isdisjoint(list_pairs(test))
    status = cluster.run_json(*job, "--wait", "--publish", tmp_path / "reused", "--publish-top-k=5")
    assert status["skipped_ingest"] and read_files(tmp_path / "reused") == files

    original = ratings.stat()
    train.assign(item_id=train.item_id.to_numpy()[::-1]).to_csv(ratings, index=False)
    os.utime(ratings, ns=(original.st_atime_ns, original.st_mtime_ns))
    assert ratings.stat().st_size == original.st_size
    cluster.run("model", "rollback", "top", "--version=2")
    cluster.run("model", "publish", "top", tmp_path / "repeated", "--top-k=5")
    assert read_files(tmp_path / "repeated") == files

    cluster.run("model", "import", "top", target)
    result = cluster.run("model", "publish", "top", target, "--top-k=5", expected_exit_code=1)
    assert "no record of its users' known items" in result.stderr
    assert read_files(target) == files
    cluster.run("model", "publish", "top", target)
    assert read_files(target) == files


def test_held_out_pairs_are_known_and_zero_vectors_get_the_fallback(shared_cluster, tmp_path):
    rows = create_ratings("plays", user_count=600, item_count=3000)[0]
    rows = rows.assign(
        value=rows.value.where(rows.user_id >= 20, 0), item_id="track-" + rows.item_id.astype(str)
    )
    ratings, target = tmp_path / "plays.parquet", tmp_path / "model"
    rows.to_parquet(ratings, index=False)
    job = [ratings, *OPTIONS, "--objective=plays", "--validation-fraction=0.2", "--seed=3"]
    shared_cluster.run(
        "submit", *job, "--model=p", "--wait", "--publish", target, "--publish-top-k=5"
    )
    expected_files = read_expected_files(shared_cluster, "p", ratings, tmp_path / "expected")
    assert read_files(target) == expected_files
    assert read_recommended_pairs(target).isdisjoint(list_pairs(rows))
    table = pd.read_parquet(target / "recommendations.parquet")
    assert set(table.id[table.fallback]) == set(range(20))


def test_known_items_outlive_the_input_the_segments_and_two_disks(start_cluster, tmp_path):
    cluster, ratings = start_cluster(5, "--meta-nodes", 1, "--threads", 1), tmp_path / "train.csv"
    workers = cluster.list_workers()
    for name in workers:
        cluster.update_config(name, segment_cache_bytes=0)
    cluster.kill(*workers)
    cluster.start()
    create_ratings(item_count=3000)[0].to_csv(ratings, index=False)
    options = ["--model=m", "--wait", "--publish", tmp_path / "first", "--publish-top-k=3"]
    cluster.run("submit", ratings, *OPTIONS, *options)
    files = read_expected_files(cluster, "m", ratings, tmp_path / "expected")
    ratings.unlink()
    cluster.kill(*cluster.list_nodes())
    cluster.kill(*workers[:2], wipe=True)
    cluster.start()
    cluster.run("model", "publish", "m", tmp_path / "model", "--top-k=5")
    assert read_files(tmp_path / "model") == files


@pytest.mark.parametrize("kills_leader", [False, True])
def test_recommendations_on_s3_survive_two_crashes(
    s3_server,  # noqa: F811
    start_cluster,
    tmp_path,
    kills_leader,
):
    prefix, ratings = f"{s3_server.bucket}/top-k-{kills_leader}", "synthetic:ratings=50000"
    is_reached, is_released = threading.Event(), threading.Event()

    def block_ranking_parts(method, path):
        if method == "PUT" and "/ranking-" in path:
            is_reached.set()
            is_released.wait()

    with (
        run_proxy(s3_server, block_ranking_parts) as environment,
        mock.patch.dict(os.environ, environment),
    ):
        try:
            cluster = start_cluster(3, "--threads", 1)
            options = ["--publish", f"s3://{prefix}", "--publish-top-k", 5]
            job = cluster.run_json("submit", ratings, *OPTIONS, "--model", "m", *options)
            assert is_reached.wait(120)
            cluster.kill("worker-1", "worker-2", *([cluster.get_leader()] if kills_leader else []))
        finally:
            is_released.set()
        cluster.run("job", "wait", job["job_id"])
        result = cluster.run("model", "publish", "m", f"s3://{prefix}", expected_exit_code=1)
        assert "another top-k" in result.stderr
    files = read_expected_files(cluster, "m", ratings, tmp_path / "expected")
    file_system = s3_server.file_system
    entries = file_system.get_file_info(pyarrow.fs.FileSelector(prefix, recursive=True))
    assert files == {
        entry.path.removeprefix(f"{prefix}/"): file_system.open_input_file(entry.path).read()
        for entry in entries
        if entry.is_file
    }


def test_known_items_survive_crashes_during_the_commit(sync_gate, start_cluster, tmp_path):
    cluster, ratings = start_cluster(5, "--threads", 1), "synthetic:ratings=50000"
    sync_gate.touch()
    options = ["--model=m", "--publish", tmp_path / "model", "--publish-top-k=5"]
    job_id = cluster.run_json("submit", ratings, *OPTIONS, *options)["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", job_id)["state"] == "committing")
    cluster.kill(*cluster.list_workers()[:2], cluster.get_leader())
    sync_gate.unlink()
    cluster.run("job", "wait", job_id)
    files = read_expected_files(cluster, "m", ratings, tmp_path / "expected")
    assert read_files(tmp_path / "model") == files


def test_a_job_that_waits_for_a_top_k_starts_from_a_rollback(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    job = ("submit", "synthetic:ratings=20000", "--rank=8", "--epochs=2")
    cluster.run(*job, "--model=m", "--wait")
    expected = cluster.run_json(*job, "--model=reference", "--warm-start=m", "--wait")["digest"]
    publication = ("--publish", tmp_path / "model", "--publish-top-k=3")
    cluster.run(*job, "--model=m", "--seed=2", *publication, "--wait")
    cluster.run("cluster", "drain", "worker-0")
    body = json.dumps({"location": str(tmp_path / "other"), "top_k": 3}).encode()
    assert cluster.request("meta-0", "/v1/models/m/versions/2/publish", body)[0] == 200
    job_id = cluster.run_json(*job, "--model=next", "--warm-start=m")["job_id"]
    cluster.run("model", "rollback", "m", "--version=1")
    cluster.run("cluster", "drain", "worker-0", "--undo")
    assert cluster.run_json("job", "wait", job_id)["digest"] == expected
