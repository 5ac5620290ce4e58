"""Unusual input trains on a cluster, and bad input ends as a failed job that names the cause."""

import os

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import wait_until
from support.ratings import create_ratings

SIDES = ("users", "items")
HEADER = "user_id,item_id,value\n"
ROWS = "".join(f"{user},{user % 17},{user % 5 + 1}\n" for user in range(100))


def get_job_error(cluster, *arguments):
    """Run a job that must fail, and check that its failure is recorded and commits nothing."""
    status = cluster.run_json("submit", *arguments, "--model=bad", "--wait", expected_exit_code=1)
    assert (status["state"], status["version"]) == ("failed", None)
    assert cluster.run_json("job", "status", status["job_id"])["error"] == status["error"]
    cluster.run("model", "versions", "bad", expected_exit_code=1)
    return status["error"]


def train_and_export(cluster, path, *options):
    options = (*options, "--max-shrinkage", 1)  # Inputs of all sizes share the model.
    status = cluster.run_json("submit", path, *options, "--model", "good", "--wait")
    cluster.run("model", "export", "good", "--output", path.parent / "model", "--overwrite")
    return status, *(pq.read_table(path.parent / f"model/{side}.parquet") for side in SIDES)


BAD_FILES = {
    "missing": (None, "input.csv: not found"),
    "empty": ("", "input.csv: the file is empty"),
    "only a header": (HEADER, "input.csv: the file is empty"),
    "short row": (HEADER + ROWS + "5,6\n" + ROWS, "input.csv, row 102: expected 3 columns"),
    "nan": (HEADER + ROWS + "5,6,NaN\n", "input.csv, row 102: the value is NaN"),
    "infinity": (HEADER + ROWS + "5,6,inf\n", "input.csv, row 102: the value inf"),
}


@pytest.mark.parametrize(("content", "cause"), BAD_FILES.values(), ids=BAD_FILES)
def test_bad_input(shared_cluster, tmp_path, content, cause):
    if content is not None:
        (tmp_path / "input.csv").write_text(content)
    assert cause in get_job_error(shared_cluster, tmp_path / "input.csv")


def test_allowed_malformed_rows_are_counted(shared_cluster, tmp_path):
    (tmp_path / "input").mkdir()
    for index in range(3):
        (tmp_path / f"input/{index}.csv").write_text(HEADER + ROWS + "5,6\n")
    assert "malformed" in get_job_error(shared_cluster, tmp_path / "input", "--max-skipped-rows=2")
    status = train_and_export(shared_cluster, tmp_path / "input", "--max-skipped-rows=3")[0]
    assert (status["rating_count"], status["dataset"]["skipped_row_count"]) == (100, 3)


def test_divergence(shared_cluster, tmp_path):
    create_ratings("ratings")[0].to_parquet(tmp_path / "input.parquet")
    options = ["--learning-rate", 1e9, "--regularization", 0]
    assert "diverged" in get_job_error(shared_cluster, tmp_path / "input.parquet", *options)


def test_lack_of_memory_fails_one_job_and_keeps_the_workers(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1, "--memory-limit", "64MiB")
    for rating_count in (8_000_000, 25_000_000_000):
        assert "memory" in get_job_error(cluster, f"synthetic:ratings={rating_count}")
    cluster.run("submit", "synthetic:ratings=10000", "--model", "small", "--wait")


@pytest.mark.parametrize("objective", ["ratings", "plays"])
@pytest.mark.parametrize("options", [[], ["--grid-size", 8]], ids=["default", "empty blocks"])
def test_three_by_three_at_rank_128(shared_cluster, tmp_path, objective, options):
    rows = pd.DataFrame({"user_id": np.repeat([1, 2, 3], 3), "item_id": [1, 2, 3] * 3})
    rows.assign(value=range(1, 10)).to_csv(tmp_path / "input.csv", index=False)
    options = ["--objective", objective, *options]
    status, *tables = train_and_export(shared_cluster, tmp_path / "input.csv", *options)
    assert status["rating_count"] == 9
    for table in tables:
        features = np.array(table["features"].to_pylist())
        assert features.shape == (3, 128) and np.isfinite(features).all()
    assert len(shared_cluster.run_json("recommend", "good", "--user", 2)["items"]) == 3


@pytest.mark.parametrize(
    "ids",
    [
        pa.array([-(2**63), -1, 0, 2**53, 2**53 + 1, 2**63 - 1]),
        pa.array([0, 2**32, 2**63, 2**64 - 2, 2**64 - 1], pa.uint64()),
        pa.array(["007", "7", "NA", "-3", "é,\n", "../x", "x" * 1024]),
    ],
    ids=lambda ids: str(ids.type),
)
def test_ids_come_back_unchanged(shared_cluster, tmp_path, ids):
    table = pa.table({"user_id": ids, "item_id": ids[::-1], "value": range(len(ids))})
    pq.write_table(table, tmp_path / "input.parquet")
    for side in train_and_export(shared_cluster, tmp_path / "input.parquet", "--grid-size=4")[1:]:
        assert side["id"].combine_chunks().sort() == ids.sort()
    result = shared_cluster.run_json("recommend", "good", f"--user={ids[-1]}")
    assert not result["fallback"]
    assert sorted(item["id"] for item in result["items"]) == sorted(ids.to_pylist())


# Exchanging two values keeps every count, the mean and the deviation.
@pytest.mark.parametrize("edit", [(",1\n", ",2\n"), ("0,0,1\n1,1,2\n", "0,0,2\n1,1,1\n")])
def test_restart_rejects_changed_values_with_the_same_size_and_time(start_cluster, tmp_path, edit):
    cluster = start_cluster(1)
    path = tmp_path / "input.csv"
    path.write_text(HEADER + ROWS)
    job_id = cluster.run_json("submit", path, "--model=m", "--epochs=10000")["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", job_id)["epochs_committed"] > 0)
    cluster.kill("worker-0", wipe=True)
    original = path.stat()
    path.write_text(HEADER + ROWS.replace(*edit, 1))
    os.utime(path, ns=(original.st_atime_ns, original.st_mtime_ns))
    cluster.restart_node("worker-0")
    status = cluster.run_json("job", "wait", job_id, expected_exit_code=1)
    assert "the input has changed" in status["error"]


def test_a_missing_input_is_not_reported_as_an_outage(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    result = cluster.run(
        "submit", tmp_path / "missing", "--model=m", "--wait", expected_exit_code=1
    )
    assert "not found" in result.stderr and "no worker" not in result.stderr.splitlines()[-1]
