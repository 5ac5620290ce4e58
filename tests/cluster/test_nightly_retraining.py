"""Warm starts, early stopping and the ledger on a cluster, and what a stop and start keeps."""

import shutil

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json, wait_until
from support.ratings import read_files

SMALL_JOB = ("synthetic:ratings=20000,seed=1", "--rank", 16, "--epochs", 2)


def get_loss(validation):
    return validation["rmse"] if "rmse" in validation else -validation["ndcg_at_10"]


def load_features(cluster, model, side, directory):
    cluster.run("model", "export", model, "--output", directory, "--overwrite")
    return pd.read_parquet(directory / f"{side}.parquet").set_index("id").features


def compute_median_cosine(old, new):
    left, right = np.stack(old), np.stack(new[old.index])
    norms = np.linalg.norm(left, axis=1) * np.linalg.norm(right, axis=1)
    return np.median(np.sum(left * right, axis=1) / norms)


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_warm_start_with_new_users_and_items(shared_cluster, tmp_path, objective):
    cluster = shared_cluster
    run_dsgd("generate", "--ratings", 500_000, "--kind", objective, "--output", tmp_path / "data")
    rows = pd.read_parquet(tmp_path / "data/train")
    is_new = (rows.user_id % 31 == 0) | (rows.item_id % 31 == 0) | (rows.index % 31 == 0)
    rows[~is_new].to_parquet(tmp_path / "yesterday.parquet")
    options = ["--objective", objective, "--validation", tmp_path / "data/test", "--wait"]
    cluster.run("submit", tmp_path / "yesterday.parquet", *options, "--model", objective)
    today = ["submit", tmp_path / "data/train", *options, "--model"]
    cold = cluster.run_json(*today, "cold")
    warm = cluster.run_json(*today, "warm", "--warm-start", objective)

    if objective == "ratings":
        assert warm["epochs_committed"] <= cold["epochs_committed"] / 2
    cold_loss = get_loss(cold["validation"])
    tolerance = {"ratings": 0.02, "plays": 0.001}[objective]
    assert get_loss(warm["validation"]) < cold_loss + tolerance * abs(cold_loss)
    for side, column in (("users", "user_id"), ("items", "item_id")):
        old = load_features(cluster, objective, side, tmp_path / "model")
        new = load_features(cluster, "warm", side, tmp_path / "model")
        assert set(old.index) < set(new.index) == set(rows[column])
        assert compute_median_cosine(old, new) > 0.9


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_early_stopping_on_a_validation_fraction(shared_cluster, tmp_path, objective):
    job = [f"synthetic:ratings=50000,kind={objective}", "--objective", objective, "--rank", 32]
    job += ["--epochs", 200, "--validation-fraction", 0.1, "--early-stopping", 2]
    status = shared_cluster.run_json("submit", *job, "--model", "stopped", "--wait")
    losses = [get_loss(epoch["validation"]) for epoch in status["history"]]
    assert len(losses) == status["epochs_committed"] < 200
    assert status["best_epoch"] == losses.index(min(losses)) + 1 == len(losses) - 2
    assert get_loss(status["validation"]) == min(losses)
    assert status["dataset"]["validation_count"] == pytest.approx(5000, rel=0.1)
    assert status["digest"] == run_dsgd_json("train", *job, "--output", tmp_path)["digest"]


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_early_stopping_reports_the_metric_of_the_model_that_it_keeps(tmp_path, objective):
    run_dsgd("generate", "--ratings", 30_000, "--kind", objective, "--output", tmp_path / "data")
    train, test, model = tmp_path / "data/train", tmp_path / "data/test", tmp_path / "model"
    job = ["--objective", objective, "--rank", 32, "--epochs", 200, "--regularization", 0.05]
    job += ["--validation", test, "--early-stopping", 4, "--overwrite", "--output", model]
    status = run_dsgd_json("train", train, *job)
    metrics = run_dsgd_json("evaluate", model, "--train", train, "--test", test)
    measured = get_loss({name: metrics[name] for name in status["validation"]})
    losses = [get_loss(epoch["validation"]) for epoch in status["history"]]
    assert get_loss(status["validation"]) == min(losses) == pytest.approx(measured, rel=1e-4)
    assert losses[-1] != pytest.approx(measured, rel=1e-3)


def test_the_ledger_accounts_for_every_block_and_rating(shared_cluster):
    job = [*SMALL_JOB, "--grid-size", 7, "--model", "audited", "--wait"]
    job_id = shared_cluster.run_json("submit", *job)["job_id"]
    epochs = shared_cluster.run_json("job", "ledger", job_id)["epochs"]
    assert [epoch["epoch"] for epoch in epochs] == [1, 2]
    for epoch in epochs:
        assert [stripe["block_count"] for stripe in epoch["stripes"]] == [7] * 7
        assert sum(stripe["rating_count"] for stripe in epoch["stripes"]) == 20000


def test_jobs_and_versions_survive_a_stop_and_start(start_cluster, tmp_path):
    """Without its stored segments, the running job must notice that its input has changed."""
    cluster = start_cluster(3)
    first_job = ["submit", *SMALL_JOB, "--model", "kept", "--request-id", "first", "--wait"]
    committed = cluster.run_json(*first_job)
    ledger = cluster.run_json("job", "ledger", committed["job_id"])
    cluster.run("model", "export", "kept", "--output", tmp_path / "before")
    (tmp_path / "input.csv").write_text("1,1,3\n1,2,4\n2,1,5\n")
    long_job = [tmp_path / "input.csv", "--epochs", 10000, "--max-shrinkage", 1]
    running = cluster.run_json("submit", *long_job, "--model", "kept")["job_id"]
    queued = cluster.run_json("submit", *SMALL_JOB, "--model", "kept")["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", running)["epochs_committed"] > 0)

    cluster.stop()
    for name in cluster.list_nodes("worker"):
        shutil.rmtree(cluster.get_data_directory(name) / "segments")
    cluster.run("job", "list", "--cluster-timeout", 0.1, expected_exit_code=3)
    (tmp_path / "input.csv").write_text("1,1,3\n1,2,4\n2,1,1\n")
    cluster.start()

    assert cluster.run_json(*first_job) == committed
    assert cluster.run_json("job", "ledger", committed["job_id"]) == ledger
    cluster.run("model", "export", "kept", "--version", 1, "--output", tmp_path / "after")
    assert read_files(tmp_path / "after") == read_files(tmp_path / "before")
    assert "changed" in cluster.run_json("job", "wait", running, expected_exit_code=1)["error"]
    assert cluster.run_json("job", "wait", queued)["version"] == 2
    digests = [entry["digest"] for entry in cluster.run_json("model", "versions", "kept")]
    assert digests == [committed["digest"]] * 2
