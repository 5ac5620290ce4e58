"""A job with `--refit` that holds out the rows of a sample of its users, and trains once."""

import json

import numpy as np
import pandas as pd
import pytest
from support.gate_jobs import (
    GatedModel,
    create_genre_log,
    get_check,
    list_nightly_options,
    permute_ids,
    rename_ids,
)
from support.local_cluster import run_dsgd, run_dsgd_json

LAST_DAY = pd.Timestamp("2026-03-06")
PLAYS = ["--objective=plays", "--time-column=time", "--rank=32", "--epochs=6"]
REFIT = ["--validation-after=2026-03-06", "--refit"]
SAMPLE = "--validation-user-fraction=0.25"


@pytest.fixture
def model(shared_cluster, tmp_path):
    return GatedModel(shared_cluster, tmp_path / "log")


def train_model(directory, rows, *options):
    """Returns the status, and the vectors of the users and of the items."""
    directory.mkdir()
    rows.to_parquet(directory / "log", index=False)
    output = directory / "model"
    status = run_dsgd_json("train", directory / "log", *PLAYS, *options, "--output", output)
    tables = (pd.read_parquet(output / f"{side}.parquet") for side in ("users", "items"))
    return status, *(pd.DataFrame(np.stack(table.features), table["id"]) for table in tables)


def create_rows(users, items, time=LAST_DAY):
    return pd.DataFrame({"user_id": users, "item_id": items, "time": time})


def test_the_committed_rows_have_trained_on_the_held_out_day(tmp_path):
    """On the last day, each user plays only the hits of a second genre, chosen at random."""
    earlier = create_genre_log(4000, 1000, 100_000, 5)
    users, hits = np.divmod(np.arange(4000 * 12), 12)
    new_genres = np.random.default_rng(1).integers(20, size=4000)
    rows = pd.concat([earlier, create_rows(users, 20 * hits + new_genres[users])])

    def score_new_genres(name, *options):
        status, user_rows, item_rows = train_model(tmp_path / name, rows, *options)
        scores = user_rows.loc[range(4000)].to_numpy() @ item_rows.loc[range(20)].to_numpy().T
        return status, scores[range(4000), new_genres]

    status, scores = score_new_genres("sampled", *REFIT, SAMPLE)
    assert status["epochs_committed"] == 6
    assert "epochs_before_refit" not in status
    assert 900 < status["dataset"]["sampled_user_count"] < 1100
    # The validated rows cannot know the new genre, and the committed ones all do.
    full_holdout = score_new_genres("validated", REFIT[0])[0]
    assert status["validation"]["ndcg_at_10"] < 2 * full_holdout["validation"]["ndcg_at_10"] < 0.2
    expected_scores = score_new_genres("complete")[1]
    assert np.quantile(scores, 0.05) > 0.8 * np.quantile(expected_scores, 0.05) > 0


def test_every_user_and_item_gets_a_vector(tmp_path):
    """Some have one pair, on the last day or before it."""
    ids = np.arange(2000)
    rows = pd.concat(
        [
            create_genre_log(2000, 1000, 50_000, 6),
            create_rows(ids, 10_000 + ids),
            create_rows(ids, 20_000 + ids, LAST_DAY - pd.Timedelta(days=1)),
            create_rows(10_000 + ids, ids % 100),
            create_rows(20_000 + ids, ids % 100, LAST_DAY - pd.Timedelta(days=1)),
        ]
    )
    status, *sampled = train_model(tmp_path / "once", rows, *REFIT, SAMPLE)
    complete = train_model(tmp_path / "complete", rows)[1:]
    assert status["dataset"]["holdout_user_fraction"] == 0.25
    for actual, expected in zip(sampled, complete, strict=True):
        assert sorted(actual.index) == sorted(expected.index)
        ratios = np.linalg.norm(actual.loc[expected.index], axis=1)
        ratios /= np.linalg.norm(expected, axis=1)
        assert ratios.min() > 0.3 * np.median(ratios)


def test_the_size_of_the_log_selects_the_method(tmp_path):
    rows = create_genre_log(120_000, 1000, 1_200_000, 6)
    options = [*REFIT, "--rank=8", "--epochs=2"]

    def train(rows, *further_options):
        rows.to_parquet(tmp_path / "log", index=False)
        job = [tmp_path / "log", *PLAYS[:2], *options, *further_options]
        return run_dsgd_json("train", *job, "--output", tmp_path / "model", "--overwrite")

    status = train(rows)
    assert (status["epochs_committed"], status["dataset"]["holdout_user_fraction"]) == (2, 0.05)
    assert 4096 < status["dataset"]["sampled_user_count"] < 6000
    for status in (
        train(rows[rows.user_id < 60_000]),
        train(rows, "--validation-user-fraction=1"),
        train(rows, "--early-stopping=1"),
    ):
        assert status["epochs_before_refit"] == 2
        assert "holdout_user_fraction" not in status["dataset"]


def test_a_fraction_needs_a_refit(tmp_path):
    job = ["synthetic:ratings=1000", "--objective=plays", SAMPLE, "--output", tmp_path / "model"]
    error = run_dsgd("train", *job, expected_exit_code=2).stderr
    assert "validation_user_fraction is 0.25" in error


def test_a_small_group_gets_more_ranked_users(tmp_path):
    rows = create_genre_log(20_000, 1000, 400_000, 6)
    users = np.arange(20_000)
    groups = pd.DataFrame({"user_id": users, "group": np.where(users < 1000, "small", "large")})
    groups[users < 5000].to_parquet(tmp_path / "groups")
    options = [*REFIT, "--validation-user-fraction=0.02", "--user-groups", tmp_path / "groups"]
    status = train_model(tmp_path / "job", rows, *options)[0]
    assert 300 < status["dataset"]["sampled_user_count"] < 500
    counts = {group["name"]: group["validation_user_count"] for group in status["groups"]}
    assert 180 < counts["small"] < 280
    assert 800 < counts["large"] < 1050


def submit_night(model, rows, last_day, *options, rank=32, expected_exit_code=0):
    night = [*list_nightly_options(last_day, 6), "--epochs=6", *options]
    status = model.commit(rows, *night, rank=rank, expected_exit_code=expected_exit_code)
    return status, get_check(status, "regression")


def test_a_chain_of_nights_is_gated_across_changes_of_the_method(model):
    rows = create_genre_log(8000, 1000, 400_000, 11)
    submit_night(model, rows, 6)
    status, check = submit_night(model, rows, 7, SAMPLE)
    assert check["outcome"] == "passed"
    assert "version 1 has no sampled holdout" in json.dumps(status["warnings"])
    for last_day in (8, 9):
        status, check = submit_night(model, rows, last_day, SAMPLE, f"--warm-start={model.name}")
        assert abs(check["value"]) < 0.05
        assert abs(get_check(status, "newest_rows")["value"]) < 0.15
        assert status["comparison"]["user_count"] > 1200
        assert "sampled holdout" not in json.dumps(status["warnings"])
    status, check = submit_night(
        model, rows, 10, SAMPLE, "--regularization=0.02", expected_exit_code=1
    )
    assert check["outcome"] == "failed"
    assert "same held-out pairs" in check["message"]
    status, check = submit_night(model, rows, 10)
    assert check["outcome"] == "passed"
    assert status["comparison"]["user_count"] > 7000


def test_the_comparison_omits_the_day_that_the_version_held_out(model):
    """Only the new model's validated rows know the genre that a user played on that day."""
    rows = create_genre_log(8000, 1000, 400_000, 7)
    genres = np.random.default_rng(1).integers(20, size=8000)
    sessions = rows[rows.time == LAST_DAY]
    sessions = sessions.assign(item_id=sessions.item_id // 100 * 20 + genres[sessions.user_id])
    rows = pd.concat([rows, sessions, sessions.assign(item_id=sessions.item_id + 20)])
    submit_night(model, rows, 6, SAMPLE)
    check = submit_night(model, rows, 7, SAMPLE, expected_exit_code=None)[1]
    assert check["value"] > -0.05


@pytest.mark.parametrize("change_ids", [permute_ids, rename_ids])
def test_damage_in_the_newest_day_is_found(model, change_ids):
    rows = create_genre_log(8000, 1000, 400_000, 7)
    submit_night(model, rows, 6, SAMPLE)
    is_newest = rows.time == rows.time.max()
    damaged = rows.assign(item_id=rows.item_id.mask(is_newest, change_ids(rows.item_id, 1)))
    options = [*list_nightly_options(7, 6), "--epochs=6", SAMPLE]
    check_name = "newest_rows" if change_ids is permute_ids else "validation_rows"
    model.expect_refusal(check_name, damaged, *options, rank=32)


def test_wrong_ids_in_the_newest_day_of_one_group_are_found(model, tmp_path):
    large = create_genre_log(24_000, 1000, 600_000, 7)
    small = create_genre_log(4000, 1000, 200_000, 7)
    small[["user_id", "item_id"]] += 100_000
    groups = pd.DataFrame({"user_id": small.user_id.unique(), "group": "small"})
    groups.to_parquet(tmp_path / "groups")
    options = ["--validation-user-fraction=0.1", f"--user-groups={tmp_path / 'groups'}"]
    submit_night(model, pd.concat([large, small]), 6, *options, rank=64)
    is_newest = small.time == small.time.max()
    small["item_id"] = small.item_id.mask(is_newest, permute_ids(small.item_id, 1))
    rows = pd.concat([large, small])
    status = submit_night(model, rows, 7, *options, rank=64, expected_exit_code=1)[0]
    assert get_check(status, "metric_drop:small")["outcome"] == "failed"
