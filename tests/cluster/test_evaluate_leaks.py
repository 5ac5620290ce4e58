"""`evaluate` refuses test rows that the model is known to have trained on."""

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json
from support.ratings import create_ratings

LAST_DAY = "2026-03-04"
SPLIT = ["--time-column=time", f"--validation-after={LAST_DAY}"]


@pytest.fixture
def log(tmp_path):
    rows = create_ratings("plays")[0]
    days = pd.to_timedelta(np.arange(len(rows)) % 4, "D")
    rows = rows.assign(time=pd.Timestamp("2026-03-01") + days)
    rows.to_parquet(tmp_path / "log", index=False)
    rows[rows.time < LAST_DAY].to_parquet(tmp_path / "earlier", index=False)
    rows[rows.time >= LAST_DAY].to_parquet(tmp_path / "later", index=False)
    return rows


def train(directory, *options):
    run_dsgd(
        "train",
        *options,
        "--objective=plays",
        "--rank=4",
        "--output",
        directory / "model",
        "--overwrite",
    )
    return ["evaluate", directory / "model"]


@pytest.mark.parametrize("kind", ["refit", "refit of a validation input", "no validation"])
def test_trained_days_are_refused(log, tmp_path, kind):
    options = {
        "refit": [tmp_path / "log", *SPLIT, "--refit"],
        "no validation": [tmp_path / "log", SPLIT[0]],
    }.get(kind, [tmp_path / "earlier", "--validation", tmp_path / "later", SPLIT[0], "--refit"])
    evaluate = train(tmp_path, *options)
    for inputs in (
        ["--test", tmp_path / "log", *SPLIT],
        ["--train", tmp_path / "earlier", "--test", tmp_path / "later", SPLIT[0]],
    ):
        error = run_dsgd(*evaluate, *inputs, expected_exit_code=1).stderr
        assert f"has trained on the test rows from {LAST_DAY}" in error


@pytest.mark.parametrize(
    "options", [[], ["--validation-fraction=0.2"], ["--validation-fraction=0.2", "--refit"]]
)
def test_trained_pairs_are_refused_without_times(log, tmp_path, options):
    evaluate = train(tmp_path, tmp_path / "log", *options)
    inputs = ["--train", tmp_path / "earlier", "--test", tmp_path / "later"]
    assert "sampled test pairs" in run_dsgd(*evaluate, *inputs, expected_exit_code=1).stderr


def test_pairs_before_a_held_out_day_are_refused_without_times(log, tmp_path):
    evaluate = train(tmp_path, tmp_path / "log", *SPLIT)
    inputs = ["--train", tmp_path / "later", "--test", tmp_path / "earlier"]
    assert "sampled test pairs" in run_dsgd(*evaluate, *inputs, expected_exit_code=1).stderr


@pytest.mark.parametrize("options", [[], SPLIT[:1]], ids=["by pairs", "by times"])
def test_the_events_of_a_refresh_are_refused(log, tmp_path, options):
    evaluate = train(tmp_path, tmp_path / "earlier", *options)
    refresh = tmp_path / "refresh"
    run_dsgd("refresh", tmp_path / "model", tmp_path / "later", *options, "--output", refresh)
    evaluate += ["--train", tmp_path / "earlier", "--test", tmp_path / "later", *options]
    run_dsgd(*evaluate)
    error = run_dsgd(*evaluate, "--refresh", refresh, expected_exit_code=1).stderr
    assert "the refresh has trained on" in error


def test_held_out_pairs_are_accepted_without_times(log, tmp_path):
    evaluate = train(tmp_path, tmp_path / "log", *SPLIT)
    inputs = ["--train", tmp_path / "earlier", "--test", tmp_path / "later"]
    assert run_dsgd_json(*evaluate, *inputs)["ndcg_at_10"] > 0


def test_a_random_split_is_accepted(log, tmp_path):
    log[::3].to_parquet(tmp_path / "test", index=False)
    log.drop(log.index[::3]).to_parquet(tmp_path / "train", index=False)
    evaluate = train(tmp_path, tmp_path / "train", SPLIT[0])
    inputs = ["--train", tmp_path / "train", "--test", tmp_path / "test", SPLIT[0]]
    assert run_dsgd_json(*evaluate, *inputs)["ndcg_at_10"] > 0


def test_a_wrong_clock_among_the_trained_rows_refuses_nothing(log, tmp_path):
    log[:1].assign(time=pd.Timestamp("2027-01-01")).to_parquet(tmp_path / "stray", index=False)
    evaluate = train(tmp_path, tmp_path / "earlier", tmp_path / "stray", SPLIT[0])
    assert run_dsgd_json(*evaluate, "--test", tmp_path / "log", *SPLIT)["ndcg_at_10"] > 0


def test_a_window_without_test_rows_is_named_as_the_cause(log, tmp_path):
    evaluate = train(tmp_path, tmp_path / "log", *SPLIT)
    inputs = ["--train", tmp_path / "log", "--test", tmp_path / "later", SPLIT[0]]
    error = run_dsgd(*evaluate, *inputs, f"--until={LAST_DAY}", expected_exit_code=1).stderr
    assert "--since and --until select the rows of --test too" in error


@pytest.mark.parametrize("options", [[], [SPLIT[0], "--validation-after=2026-03-03"]])
def test_a_refitted_validation_file_is_refused_without_times(log, tmp_path, options):
    validation = ["--validation", tmp_path / "later", "--refit"]
    evaluate = train(tmp_path, tmp_path / "earlier", *validation, *options)
    inputs = ["--train", tmp_path / "earlier", "--test", tmp_path / "later"]
    assert "sampled test pairs" in run_dsgd(*evaluate, *inputs, expected_exit_code=1).stderr


def test_only_the_trained_part_of_a_divided_day_is_refused_without_times(log, tmp_path):
    rows = log.assign(time=log.time + pd.to_timedelta(np.arange(len(log)) // 4 % 24, "h"))
    rows.to_parquet(tmp_path / "log", index=False)
    noon = f"{LAST_DAY}T12:00:00"
    rows[(rows.time >= LAST_DAY) & (rows.time < noon)].to_parquet(tmp_path / "morning", index=False)
    rows[rows.time >= noon].to_parquet(tmp_path / "afternoon", index=False)
    evaluate = train(tmp_path, tmp_path / "log", SPLIT[0], f"--validation-after={noon}")
    evaluate += ["--train", tmp_path / "earlier", "--test"]
    error = run_dsgd(*evaluate, tmp_path / "morning", expected_exit_code=1).stderr
    assert "sampled test pairs" in error
    assert run_dsgd_json(*evaluate, tmp_path / "afternoon")["ndcg_at_10"] > 0
