"""The quality gate's checks of counts and of lost pairs, and how jobs report checks."""

import json

import pandas as pd
import pytest
from support.gate_jobs import (
    FRACTION_GATE,
    GatedModel,
    create_episode_log,
    create_genre_log,
    create_log,
    create_monthly_log,
    get_check,
    list_nightly_options,
    list_window_options,
    permute_ids,
    rename_ids,
)
from support.local_cluster import run_dsgd_json

PLAYS = ["--objective=plays", "--epochs=2", "--validation-fraction=0.2", "--max-regression=0.1"]


@pytest.fixture
def model(shared_cluster, tmp_path):
    return GatedModel(shared_cluster, tmp_path / "rows")


def test_a_first_version_skips_its_checks_and_the_next_reports_them(shared_cluster, model):
    rows, options = create_log("plays"), [*PLAYS, "--time-column=time"]
    first = model.commit(rows, *options)
    assert {check["outcome"] for check in first["checks"]} == {"skipped"}
    assert "the model has no version" in first["warnings"][-1]
    second = model.commit(rows, *options)
    thresholds = {"empty_days": 0, "user_shrinkage": 0.5, "item_shrinkage": 0.5}
    thresholds |= {
        "lost_pairs": 0.05,
        "regression": 0.1,
        "metric_drop": pytest.approx(0.25, abs=0.05),
    }
    assert second["checks"] == [
        {
            "name": name,
            "value": pytest.approx(0, abs=1e-5),
            "threshold": threshold,
            "outcome": "passed",
        }
        for name, threshold in thresholds.items()
    ]
    text = shared_cluster.run("job", "status", second["job_id"]).stdout
    assert "lost_pairs passed: 0, threshold 0.05" in text


def test_without_max_regression_only_the_counts_are_checked(model):
    rows = create_log("ratings")
    assert model.commit(rows)["warnings"] == []
    status = model.commit(rows[rows.user_id % 5 > 0])
    assert [check["name"] for check in status["checks"]] == ["user_shrinkage", "item_shrinkage"]
    assert get_check(status, "user_shrinkage")["value"] == pytest.approx(0.2)
    status = model.expect_refusal("user_shrinkage", rows[rows.user_id % 10 == 0])
    assert "--max-shrinkage" in status["error"]


@pytest.mark.parametrize("lost_percent", [17, 40])
def test_a_log_that_has_lost_a_country_is_refused(model, lost_percent):
    rows = create_monthly_log("plays")
    model.commit(rows, *list_nightly_options(28, 28))
    options = list_nightly_options(29, 28)
    status = model.expect_refusal("lost_pairs", rows[rows.user_id % 100 >= lost_percent], *options)
    assert get_check(status, "lost_pairs")["value"] == pytest.approx(lost_percent / 100, abs=0.04)
    assert get_check(model.commit(rows, *options), "lost_pairs")["value"] == 0


@pytest.mark.parametrize("objective", ["plays", "ratings"])
@pytest.mark.parametrize("has_times", [False, True])
def test_a_part_of_wrong_ids_is_refused(model, objective, has_times):
    rows = create_monthly_log(objective)
    options = [*PLAYS[1:], f"--objective={objective}", *["--time-column=time"] * has_times]
    model.commit(rows[rows.time.dt.day < 29], *options)
    rows = rows[rows.time.dt.day > 1]
    damages = [(rename_ids, share) for share in (0.1, 0.33, 1)]
    damages += [(permute_ids, share) for share in (0.1, 0.4, 0.8, 1)]
    for column in ("user_id", "item_id"):
        for transform, share in damages:
            damaged = rows.assign(**{column: transform(rows[column], share)})
            model.expect_refusal("lost_pairs", damaged, *options)
    assert model.commit(rows, *options)["version"] == 2


@pytest.mark.parametrize(
    ("day_count", "time_options"),
    [(1, []), (1, ["--time-column=time"]), (6, ["--time-column=time"])],
    ids=str,
)
def test_wrong_ids_of_both_sides_are_refused(model, day_count, time_options):
    rows, options = create_genre_log(600, 9000, 100_000, day_count), [*PLAYS, *time_options]
    model.commit(rows[rows.time < "2026-03-06"], *options)
    damages = [(rename_ids, share) for share in (0.12, 0.15, 0.18, 0.25, 0.5, 1)]
    for transform, share in [*damages, (permute_ids, 1)]:
        columns = {column: transform(rows[column], share) for column in ("user_id", "item_id")}
        model.expect_refusal("lost_pairs", rows.assign(**columns), *options)


def test_permuted_ids_are_refused_after_half_of_the_window_has_expired(model):
    rows = create_monthly_log("plays")
    model.commit(rows, *list_nightly_options(13, 13))
    rows["user_id"] = permute_ids(rows.user_id, 0.4)
    model.expect_refusal("lost_pairs", rows, *list_nightly_options(20, 13))


def test_shifted_ids_are_refused_under_a_sliding_window(model):
    rows = create_log("plays")
    model.commit(rows, "--objective=plays", *list_window_options(1))
    rows["user_id"] = (rows.user_id + 1) % 2000
    options = ["--objective=plays", *list_window_options(2), "--max-regression=0.05"]
    model.expect_refusal("lost_pairs", rows, *options)


@pytest.mark.parametrize("objective", ["plays", "ratings"])
def test_a_wrong_join_is_refused(model, objective):
    rows, options = create_log(objective), [*FRACTION_GATE, f"--objective={objective}"]
    model.commit(rows, *options)
    rows["item_id"] = rows.item_id.sample(frac=1, random_state=1).to_numpy()
    model.expect_refusal("lost_pairs", rows, *options)
    model.expect_refusal("metric_drop", rows, *options, "--max-lost-pairs=1")


@pytest.mark.parametrize("damage", ["swapped_columns", "session_ids"])
def test_a_damaged_part_is_refused(model, damage):
    rows = create_log("ratings")
    options = ["--validation-fraction=0.2", "--max-regression=0.2"]
    rows["item_id"] += 10**6
    model.commit(rows, *options)
    part = rows[rows.user_id % 3 == 0]
    if damage == "swapped_columns":
        part = part.assign(user_id=part.item_id, item_id=part.user_id)
    else:
        part = part.assign(user_id=part.user_id + 10**7 * (1 + part.index % 8))
    model.expect_refusal("lost_pairs", pd.concat([rows[rows.user_id % 3 > 0], part]), *options)


def test_a_new_market_commits_and_a_replaced_one_is_refused(model):
    rows = create_log("plays")

    def add_market(offset):
        market = rows.assign(user_id=rows.user_id + offset, item_id=rows.item_id + offset)
        return pd.concat([rows, market])

    model.commit(add_market(10**6), *PLAYS)
    model.expect_refusal("lost_pairs", add_market(2 * 10**6), *PLAYS)
    grown = pd.concat([add_market(10**6), add_market(2 * 10**6)])
    assert get_check(model.commit(grown, *PLAYS[:1], *PLAYS[2:]), "lost_pairs")["value"] == 0


@pytest.mark.parametrize("option", ["--max-lost-pairs=0.3", "--max-shrinkage=1"])
def test_a_turnover_without_times_commits_with_an_option(model, option):
    rows = create_log("plays")
    model.commit(rows[rows.user_id < 1500], *PLAYS)
    rows = rows[rows.user_id >= 300]
    error = model.expect_refusal("lost_pairs", rows, *PLAYS)["error"]
    assert "--time-column or raise --max-lost-pairs" in error
    assert model.commit(rows, *PLAYS, option)["version"] == 2


def test_a_turnover_with_times_commits(model):
    rows = create_log("ratings")
    rows["time"] = pd.Timestamp("2026-03-01") + pd.to_timedelta(rows.user_id % 4, "D")
    options = ["--validation-fraction=0.2", "--time-column=time", "--max-regression=0.1"]
    model.commit(rows, *options, "--until=2026-03-04")
    options.append("--since=2026-03-02")
    renamed = rows.assign(user_id=rename_ids(rows.user_id, 0.33))
    model.expect_refusal("lost_pairs", renamed, *options)
    assert model.commit(rows, *options)["version"] == 2


@pytest.mark.parametrize(("play_probability", "hour"), [(0.9, 0), (1, 12)])
def test_weekly_episodes_commit(model, play_probability, hour):
    rows = create_episode_log(play_probability)
    options = ["--objective=plays", "--validation-fraction=0.1", "--max-regression=0.05"]
    for day in (1, 2, 4, 8):
        since, until = (f"2026-03-{bound:02}T{hour:02}:00:00Z" for bound in (day, day + 7))
        model.commit(rows, *options, "--time-column=time", f"--since={since}", f"--until={until}")


def test_windows_without_a_shared_day_cannot_be_checked(model):
    rows = create_log("plays", user_count=6000)
    options = ["--objective=plays", "--time-column=time", "--max-regression=0.3"]
    model.commit(rows, *options, "--validation-after=2026-03-03", "--until=2026-03-04")
    options += ["--since=2026-03-04", "--validation-after=2026-03-06"]
    status = model.expect_refusal("lost_pairs", rows, *options)
    assert get_check(status, "lost_pairs")["value"] is None
    assert model.commit(rows, *options, "--max-lost-pairs=1")["version"] == 2


def test_the_sample_is_independent_of_seed_grid_and_workers(shared_cluster, tmp_path):
    job = ["synthetic:ratings=700000", "--objective=plays", "--rank=4", "--epochs=1"]
    run_dsgd_json("train", *job, "--grid-size=1", "--output", tmp_path / "local")
    job += ["--grid-size=7", "--seed=5", "--validation-fraction=0.1", "--refit", "--model=sample"]
    shared_cluster.run("submit", *job, "--publish", tmp_path / "cluster", "--wait")
    expected, actual = (
        json.loads((tmp_path / name / "model.json").read_text())["dataset"]["pair_sample"]
        for name in ("local", "cluster")
    )
    assert len(actual) == 8192
    assert actual == expected
