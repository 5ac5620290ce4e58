"""A warm start rotates its model as close as possible to the initial one."""

import shutil

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd_json, wait_until

JOB = ["synthetic:ratings=300000", "--objective=plays", "--rank=256", "--epochs=20"]


def read_items(model):
    return np.stack(pd.read_parquet(model / "items.parquet").sort_values("id").features)


def test_no_rotation_is_closer(tmp_path):
    run_dsgd_json("train", *JOB, "--output", tmp_path / "old")
    run_dsgd_json(
        "train", *JOB, "--seed=1", "--warm-start", tmp_path / "old", "--output", tmp_path / "new"
    )
    old, new = read_items(tmp_path / "old"), read_items(tmp_path / "new")
    left, _, right = np.linalg.svd(new.T @ old)
    assert np.linalg.norm(new - old) < 1.01 * np.linalg.norm(new @ left @ right - old)


@pytest.mark.parametrize(
    ("old_precision", "new_precision"),
    [("compact", "compact"), ("full", "compact"), ("compact", "full")],
)
def test_five_epochs_keep_the_directions_of_the_previous_night(
    tmp_path, old_precision, new_precision
):
    log = "synthetic:users=30000,items=60000,days=29,first_day=2027-01-01"
    job = [log, "--objective=plays", "--time-column=day", "--rank=32", "--epochs=5"]
    old_options = ["--until=2027-01-29", f"--item-precision={old_precision}"]
    run_dsgd_json("train", *job, *old_options, "--output", tmp_path / "old")
    job.append(f"--item-precision={new_precision}")
    job += ["--since=2027-01-02", "--warm-start", tmp_path / "old"]
    run_dsgd_json("train", *job, "--output", tmp_path / "new")
    tables = [pd.read_parquet(tmp_path / name / "items.parquet") for name in ("old", "new")]
    items = pd.merge(*tables, on="id")
    old, new = np.stack(items.features_x), np.stack(items.features_y)
    norms = np.linalg.norm(old, axis=1) * np.linalg.norm(new, axis=1)
    assert np.median((old * new).sum(axis=1) / norms) > 0.9


def test_the_rotation_is_the_same_after_a_checkpoint_without_segments(start_cluster):
    cluster = start_cluster()
    cluster.run("submit", *JOB, "--model=old", "--wait")
    job = ["submit", *JOB, "--seed=1", "--warm-start=old", "--model=new"]
    job_id = cluster.run_json(*job, "--checkpoint-interval=0")["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", job_id)["checkpoint_epoch"] >= 1)
    cluster.kill(*cluster.list_nodes())
    for name in cluster.list_nodes("worker"):
        shutil.rmtree(cluster.get_data_directory(name) / "segments")
    cluster.start()
    digest = cluster.run_json("job", "wait", job_id)["digest"]
    assert cluster.run_json(*job, "--force-ingest", "--wait")["digest"] == digest
