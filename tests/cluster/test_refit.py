"""`--refit`: the pairs that it trains, the gate before and after it, and failures during it."""

import json
import shutil

import dsgd
import numpy as np
import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json, wait_until
from support.ratings import create_ratings

PAIR = ["user_id", "item_id"]
START = pd.Timestamp("2026-03-01")
TIMED = ["--rank=8", "--time-column=time"]
HOLD_OUT = "--validation-after=2026-03-04"


def create_log(objective):
    """Returns five days of rows. The last two have new users, new items and repeated pairs."""
    rows = create_ratings(objective)[0]
    rows = pd.concat([rows, rows[::5]], ignore_index=True)
    days = np.random.default_rng(1).integers(5, size=len(rows))
    is_new = rows.user_id.isin(rows.user_id.unique()[::20])
    is_new |= rows.item_id.isin(rows.item_id.unique()[::20])
    return rows.assign(time=START + pd.to_timedelta(np.where(is_new, 4, days), "D"))


def write_rows(rows, path):
    rows.to_parquet(path, index=False, row_group_size=1000)
    return path


def train(path, *options):
    return run_dsgd_json("train", path, "--output", path.parent / "model", "--overwrite", *options)


def read_metadata(directory):
    return json.loads((directory / "model" / "model.json").read_text())


def compute_scores(directory):
    """Returns the scores without the global bias, with a row per user and a column per item."""
    users, items = (
        pd.read_parquet(directory / "model" / f"{side}.parquet").set_index("id").sort_index()
        for side in ("users", "items")
    )
    scores = np.stack(users.features) @ np.stack(items.features).T
    scores += np.add.outer(users.bias.to_numpy(), items.bias.to_numpy())
    return pd.DataFrame(scores, users.index, items.index)


@pytest.mark.parametrize("objective", ["ratings", "plays"])
@pytest.mark.parametrize(
    ("hold_out", "options"),
    [
        ([HOLD_OUT], []),
        ([HOLD_OUT], ["--half-life=2d"]),
        ([HOLD_OUT], ["--min-user-pairs=20", "--min-item-pairs=20"]),
        ([HOLD_OUT], ["--initialization=core"]),
        (["--validation-fraction=0.3", "--early-stopping=2"], ["--half-life=2d"]),
    ],
)
def test_a_refit_trains_the_pairs_of_a_job_without_validation(
    shared_cluster, tmp_path, objective, hold_out, options
):
    rows = create_log(objective)
    path = write_rows(rows, tmp_path / "log")
    job = [*TIMED, f"--objective={objective}", "--grid-size=7", *options]
    train(path, *job)
    expected, expected_scores = read_metadata(tmp_path)["dataset"], compute_scores(tmp_path)
    job += [*hold_out, "--refit"]
    local = train(path, *job)
    dataset, scores = read_metadata(tmp_path)["dataset"], compute_scores(tmp_path)
    keys = ["user_count", "item_count", "training_count"]
    keys += ["mean_sqrt_user_ratings", "weighted_item_ratings"]
    assert [dataset[key] for key in keys] == pytest.approx([expected[key] for key in keys])
    if objective == "plays":
        assert dataset["value_mean"] == pytest.approx(expected["value_mean"], rel=1e-3)
    rated_scores = scores.stack().reindex(pd.MultiIndex.from_frame(rows[PAIR].drop_duplicates()))
    assert rated_scores.corr(expected_scores.stack().reindex(rated_scores.index)) > 0.9

    status = shared_cluster.run_json(
        "submit", path, *job, "--model=pairs", "--max-shrinkage=1", "--allow-empty-days", "--wait"
    )
    assert status["digest"] == local["digest"]
    epochs = shared_cluster.run_json("job", "ledger", status["job_id"])["epochs"]
    counts = [epoch["rating_count"] for epoch in epochs]
    boundary = status["epochs_before_refit"]
    assert max(counts[:boundary]) < expected["training_count"]
    assert set(counts[boundary:]) == {expected["training_count"]}


def test_new_rows_are_trained_but_not_validated(tmp_path, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    path = write_rows(create_log("plays"), tmp_path / "log")
    train(path, *TIMED, "--objective=plays")
    expected_scores = compute_scores(tmp_path)
    validated = train(path, *TIMED, "--objective=plays", HOLD_OUT)
    dataset, validated_scores = read_metadata(tmp_path)["dataset"], compute_scores(tmp_path)
    options = {"time_column": "time", "validation_after": "2026-03-04", "refit": True}
    status = dsgd.train(
        path, tmp_path / "model", overwrite=True, objective="plays", rank=8, **options
    )
    assert status["epochs_committed"] == 2 * validated["epochs_committed"]
    assert status["validation"] == pytest.approx(validated["validation"], rel=0.1)
    for key in ("validation_count", "unknown_validation_count", "sampled_user_count"):
        assert read_metadata(tmp_path)["dataset"][key] == dataset[key] > 0
    scores = compute_scores(tmp_path)
    for axis, old_ids in enumerate((validated_scores.columns, validated_scores.index)):
        assert scores.corrwith(expected_scores, axis=axis).drop(old_ids).mean() > 0.8


def test_a_refit_needs_held_out_rows(shared_cluster, tmp_path):
    path = write_rows(create_log("ratings"), tmp_path / "log")
    result = shared_cluster.run("submit", path, "--model=none", "--refit", expected_exit_code=2)
    assert "refit needs a validation input" in result.stderr
    result = run_dsgd("train", path, "--output", tmp_path / "m", "--refit", expected_exit_code=2)
    assert "no held-out rows" in result.stderr


def test_published_top_k_excludes_the_refitted_pairs(shared_cluster, tmp_path):
    rows = create_log("plays")
    is_held_out = rows.time >= "2026-03-04"
    job = ["submit", write_rows(rows[~is_held_out], tmp_path / "train"), "--objective=plays"]
    job += ["--validation", write_rows(rows[is_held_out], tmp_path / "test"), *TIMED, "--refit"]
    target = tmp_path / "model"
    shared_cluster.run(*job, "--model=top", "--publish", target, "--publish-top-k=20", "--wait")
    table = pd.read_parquet(target / "recommendations.parquet").explode("items")
    assert len(table) == 20 * rows.user_id.nunique()
    assert table.merge(rows, left_on=["id", "items"], right_on=PAIR).empty


def test_a_refused_model_is_refitted_as_a_candidate(shared_cluster, tmp_path):
    job = ["submit", write_rows(create_log("plays"), tmp_path / "log"), "--objective=plays"]
    job += [*TIMED, HOLD_OUT, "--refit", "--epochs=4", "--quality-threshold=1"]
    status = shared_cluster.run_json(*job, "--model=refused", "--wait", expected_exit_code=1)
    assert "quality gate failed" in status["error"]
    assert (status["epochs_committed"], status["epochs_planned"]) == (8, 8)


@pytest.mark.parametrize("fault", ["leader and worker", "all nodes and segments"])
def test_a_refit_survives_the_loss_of(start_cluster, tmp_path, fault):
    cluster = start_cluster(4)
    job = ["synthetic:ratings=1000000,seed=1", "--objective=plays", "--rank=256", "--epochs=2"]
    job += ["--validation-fraction=0.9", "--refit"]
    expected = run_dsgd_json("train", *job, "--output", tmp_path / "model")["digest"]
    names = [cluster.get_leader(), cluster.list_workers()[0]]
    job_id = cluster.run_json("submit", *job, "--model=m", "--checkpoint-interval=0")["job_id"]
    key = "epochs_committed" if fault == "leader and worker" else "checkpoint_epoch"
    wait_until(lambda: cluster.run_json("job", "status", job_id)[key] >= 2)
    if fault == "leader and worker":
        cluster.kill(*names)
    else:
        cluster.kill(*cluster.list_nodes())
        for name in cluster.list_nodes("worker"):
            shutil.rmtree(cluster.get_data_directory(name) / "segments")
        cluster.start()
    status = cluster.run_json("job", "wait", job_id)
    assert status["digest"] == expected
    attempts = [epoch["attempt"] for epoch in cluster.run_json("job", "ledger", job_id)["epochs"]]
    assert len(attempts) == 4 and attempts[:2] == [1, 1]
    if fault == "leader and worker":
        assert attempts[-1] == 1 and status["max_sub_epochs_repeated"] <= 1
