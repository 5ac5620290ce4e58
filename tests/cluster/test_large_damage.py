"""More damage to values, times or days does not turn their guards off."""

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd_json
from support.ratings import create_ratings

START = pd.Timestamp("2026-03-01")
SELECTIONS = {
    "all-of-some-items": lambda rows: rows.item_id % 50 == 0,
    "most-of-some-users": lambda rows: (rows.user_id % 100 == 0) & (rows.index % 20 > 0),
    "7-percent": lambda rows: rows.index % 14 == 0,
    "70-percent": lambda rows: rows.index % 10 < 7,
}


def train(rows, directory, *options, expected_exit_code=0):
    rows.to_parquet(directory / "rows", index=False)
    job = [
        "train",
        directory / "rows",
        "--rank=8",
        "--output",
        directory / "model",
        "--overwrite",
        *options,
    ]
    return run_dsgd_json(*job, expected_exit_code=expected_exit_code)


def replace_values(selection, codes):
    rows = create_ratings(user_count=2000)[0]
    return rows.assign(
        value=rows.value.mask(SELECTIONS[selection](rows), np.resize(codes, len(rows)))
    )


def create_log():
    rows = create_ratings("plays", user_count=2000)[0]
    return rows.assign(time=START + pd.to_timedelta(rows.index % 28, "D"))


@pytest.mark.parametrize("codes", [[-999], [-999, -998, -9999]], ids=str)
@pytest.mark.parametrize("selection", SELECTIONS)
def test_negative_codes_are_clipped(tmp_path, selection, codes):
    rows = replace_values(selection, codes)
    status = train(rows, tmp_path)
    assert status["dataset"]["clipped_value_count"] == (rows.value < 0).sum()
    assert "were clipped" in status["warnings"][0]


@pytest.mark.parametrize("selection", ["all-of-some-items", "7-percent", "70-percent"])
def test_a_constant_that_may_be_real_needs_the_outliers_option(tmp_path, selection):
    rows = replace_values(selection, [99])
    assert "--outliers clip" in train(rows, tmp_path, expected_exit_code=1)["error"]
    assert train(rows, tmp_path, "--outliers=clip")["dataset"]["max_value"] == 5
    assert train(rows, tmp_path, "--outliers=keep")["dataset"]["max_value"] == 99


@pytest.mark.parametrize(
    ("share", "time", "is_ambiguous"),
    [(0.06, "2038", False), (0.4, "2038", False), (0.8, "2038", True), (0.1, "2026-04-15", True)],
)
def test_many_future_rows_do_not_erase_the_log(tmp_path, share, time, is_ambiguous):
    rows = create_log()
    is_wrong = np.random.default_rng(0).random(len(rows)) < share
    options = ["--objective=plays", "--time-column=time", "--half-life=1d"]
    damaged = rows.assign(time=rows.time.mask(is_wrong, pd.Timestamp(time)))
    status = train(damaged, tmp_path, *options, expected_exit_code=int(is_ambiguous))
    assert "2026-03-28" in (status["error"] if is_ambiguous else status["warnings"][0])
    assert train(damaged, tmp_path, *options, "--until=2040-01-01")["warnings"] == []


@pytest.mark.parametrize("damaged_input", ["plays", "stars"])
def test_a_job_that_lost_most_days_fails(shared_cluster, tmp_path, damaged_input):
    rows = create_log()
    for name in ("plays", "stars"):
        rows.to_parquet(tmp_path / name, index=False)
    job = ["submit", tmp_path / "plays", "--objective=plays", "--rank=4", "--time-column=time"]
    job += ["--since=2026-03-02", "--model", damaged_input, "--wait"]
    with_ratings = ["--with-ratings", tmp_path / "stars"]
    shared_cluster.run(*job, *with_ratings)
    is_kept = {
        "plays": (rows.time >= "2026-03-26") | (rows.index % 151 == 0),
        "stars": rows.time == START,
    }
    rows[is_kept[damaged_input]].to_parquet(tmp_path / damaged_input, index=False)
    status = shared_cluster.run_json(*job, *with_ratings, expected_exit_code=1)
    assert "--allow-empty-days" in status["error"]
    if damaged_input == "stars":
        shared_cluster.run(*job)


@pytest.mark.parametrize(
    ("levels", "shares"),
    [
        ([1, 2, 20], [0.5, 0.49, 0.01]),
        ([1, 2, 500], [0.5, 0.4995, 0.0005]),
        ([1, 2, -50], [0.5, 0.49, 0.01]),
        ([0, 1, -100], [0.5, 0.01, 0.49]),
        ([1, 2, *range(100, 200)], [0.5, 0.49, *[0.0001] * 100]),
    ],
    ids=["rare", "very-rare", "rare-negative", "frequent-negative", "rare-range"],
)
def test_rare_real_values_are_not_clipped(tmp_path, levels, shares):
    rows = create_ratings(user_count=2000)[0]
    rows = rows.assign(value=np.random.default_rng(0).choice(levels, len(rows), p=shares))
    assert "--outliers keep" in train(rows, tmp_path, expected_exit_code=1)["error"]
    for policy, expected in (("keep", levels), ("clip", levels[:2])):
        dataset = train(rows, tmp_path, f"--outliers={policy}")["dataset"]
        assert (dataset["min_value"], dataset["max_value"]) == (min(expected), max(expected))


def test_two_adjacent_codes_are_clipped(tmp_path):
    rows = create_ratings(user_count=2000)[0]
    levels, shares = [0.2, 0.6, 1, -98, -99], [0.33, 0.33, 0.33, 0.005, 0.005]
    rows = rows.assign(value=np.random.default_rng(0).choice(levels, len(rows), p=shares))
    assert train(rows, tmp_path)["dataset"]["min_value"] == pytest.approx(0.2)
