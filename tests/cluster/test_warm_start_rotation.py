"""A warm start rotates its model as close as possible to the initial one."""

import shutil

import numpy as np
import pandas as pd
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
