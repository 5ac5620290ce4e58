"""`--max-regression` treats both models alike, and a changed input does not count as a gain."""

import itertools
import os
import shutil

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd_json, wait_until
from support.ratings import create_ratings

GATE = ["--validation-fraction=0.2", "--max-regression=0.02"]
MODEL_NUMBERS = itertools.count()


@pytest.fixture
def submit(shared_cluster, tmp_path):
    """Returns a function that trains a data frame as the next version of this test's model."""
    job = ["submit", tmp_path / "rows", f"--model=m{next(MODEL_NUMBERS)}", "--wait"]

    def run_job(rows, *options, rank=16, expected_exit_code=0):
        options = (*options, f"--rank={rank}")
        rows.to_parquet(tmp_path / "rows", index=False)
        return shared_cluster.run_json(*job, *options, expected_exit_code=expected_exit_code)

    return run_job


def create_log(objective, user_count=2000, item_count=500):
    rows = create_ratings(objective, user_count, item_count)[0]
    days = np.random.default_rng(0).integers(6, size=len(rows))
    return rows.assign(time=pd.Timestamp("2026-03-01") + pd.to_timedelta(days, "D"))


def create_genre_log(user_count, item_count, row_count, day_count):
    """Returns plays, of which 80% are in one of 20 genres per user."""
    generator = np.random.default_rng(0)
    users = generator.integers(user_count, size=row_count)
    is_own_genre = generator.random(row_count) < 0.8
    genres = np.where(is_own_genre, users % 20, generator.integers(20, size=row_count))
    items = (item_count // 20 * generator.random(row_count) ** 3).astype(int) * 20 + genres
    days = pd.to_timedelta(generator.integers(day_count, size=row_count), "D")
    return pd.DataFrame(
        {"user_id": users, "item_id": items, "time": pd.Timestamp("2026-03-01") + days}
    )


def list_nightly_options(last_day, day_count):
    bounds = {
        "since": last_day + 1 - day_count,
        "validation-after": last_day,
        "until": last_day + 1,
    }
    options = ["--objective=plays", "--time-column=time", "--refit", "--max-regression=0.05"]
    return options + [f"--{name}=2026-03-{day:02}" for name, day in bounds.items()]


def list_window_options(first_day):
    bounds = {"since": first_day, "validation-after": first_day + 4, "until": first_day + 5}
    return ["--time-column=time", *(f"--{name}=2026-03-0{day}" for name, day in bounds.items())]


def rename_a_third(ids):
    return ids + 10**6 * (ids % 3 == 0)


@pytest.mark.parametrize(
    ("objective", "column", "transform", "expected_error"),
    [
        ("plays", "item_id", lambda ids: (ids + 1) % 500, "changed their meaning"),
        ("plays", "item_id", rename_a_third, "item ids have changed"),
        ("plays", "user_id", rename_a_third, "user ids have changed"),
        ("ratings", "user_id", lambda ids: (ids + 1) % 2000, "changed their meaning"),
        ("ratings", "item_id", rename_a_third, "item ids have changed"),
        ("ratings", "value", lambda values: 6 - values, "changed their meaning"),
        ("ratings", "value", lambda values: 20 * values, "changed their meaning"),
    ],
)
def test_a_changed_input_is_refused(submit, objective, column, transform, expected_error):
    rows, options = create_log(objective), [*GATE, f"--objective={objective}"]
    submit(rows, *options)
    rows[column] = transform(rows[column])
    assert expected_error in submit(rows, *options, expected_exit_code=1)["error"]


@pytest.mark.parametrize("objective", ["plays", "ratings"])
def test_many_new_users_are_no_changed_input(submit, objective):
    rows, options = create_log(objective), [*GATE, f"--objective={objective}"]
    submit(rows[rows.user_id < 800], *options)
    assert submit(rows, *options)["version"] == 2


def test_a_held_out_code_does_not_hide_a_regression(submit):
    rows = create_log("ratings")
    rows.loc[rows.time.idxmax(), "value"] = -999
    submit(rows, *list_window_options(1))
    options = [*list_window_options(2), "--max-regression=0.05"]
    status = submit(rows, *options, "--regularization=100", expected_exit_code=1)
    assert "worse than the current" in status["error"]
    assert "1 held-out values" in submit(rows, *options)["warnings"][0]


def test_rankings_leave_out_the_pairs_of_both_windows(shared_cluster, submit, tmp_path):
    rows = create_log("plays")
    rows = pd.concat([rows, rows[::7].assign(time=rows.time.max())])
    submit(rows, "--objective=plays", *list_window_options(1), "--refit")
    options = ["--objective=plays", *list_window_options(2)]
    status = submit(rows, *options, "--max-regression=0.5")
    split = ["--test", tmp_path / "rows", "--time-column=time", "--validation-after=2026-03-06"]
    for version, field in ((1, "version_value"), (2, "value")):
        model = tmp_path / "model"
        shared_cluster.run("model", "export", f"{status['model']}@{version}", "--output", model)
        expected = run_dsgd_json("evaluate", model, *split)["ndcg_at_10"]
        assert status["comparison"][field] == pytest.approx(expected, rel=1e-4)
    run_dsgd_json("train", tmp_path / "rows", "--rank=16", *options, "--output", tmp_path / "local")
    assert (tmp_path / "local/model.json").read_text() == (model / "model.json").read_text()


def test_deleted_days_make_the_recorded_metric_decide(submit):
    rows = create_log("plays")
    submit(rows, "--objective=plays", *list_window_options(1))
    options = ["--objective=plays", *list_window_options(2), "--max-regression=0.1"]
    (warning,) = submit(rows[rows.time >= "2026-03-02"], *options)["warnings"]
    assert "days that the input no longer has" in warning


@pytest.mark.parametrize("byte_count", [0, 1000], ids=["listing error", "read error"])
def test_a_damaged_expired_file_makes_the_recorded_metric_decide(
    shared_cluster, tmp_path, byte_count
):
    rows = create_log("plays")
    for (time, part), group in rows.groupby(["time", rows.user_id % 2]):
        partition = tmp_path / f"time={time:%F}"
        partition.mkdir(exist_ok=True)
        group.drop(columns="time").to_parquet(partition / f"{part}.parquet", index=False)
    job = ["submit", tmp_path, "--objective=plays", "--rank=16", "--wait"]
    job += [f"--model=m{next(MODEL_NUMBERS)}", "--max-regression=0.1"]
    shared_cluster.run_json(*job, *list_window_options(1))
    os.truncate(tmp_path / "time=2026-03-01/0.parquet", byte_count)
    (warning,) = shared_cluster.run_json(*job, *list_window_options(2))["warnings"]
    assert "days that the input no longer has" in warning


def test_a_job_ingests_again_after_its_expired_day_is_deleted(start_cluster, tmp_path):
    cluster, log = start_cluster(1), tmp_path / "log"
    for time, group in create_log("plays", user_count=300).groupby("time"):
        partition = log / f"time={time:%F}"
        partition.mkdir(parents=True)
        group.drop(columns="time").to_parquet(partition / "0.parquet", index=False)
    job = [log, "--objective=plays", "--rank=8", "--grid-size=2"]
    gate = ["--model=m", "--max-regression=0.5"]
    cluster.run("submit", *job, *gate, *list_window_options(1), "--wait")
    job += [*list_window_options(2), "--epochs=300"]
    job_id = cluster.run_json("submit", *job, *gate)["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", job_id)["epochs_committed"] > 0)
    cluster.kill("worker-0", wipe=True)
    shutil.rmtree(log / "time=2026-03-01")
    cluster.restart_node("worker-0")
    expected = run_dsgd_json("train", *job, "--output", tmp_path / "model")
    assert cluster.run_json("job", "wait", job_id)["digest"] == expected["digest"]


def test_a_larger_fraction_does_not_hide_a_regression(submit):
    rows = create_log("plays")
    submit(rows, "--objective=plays", "--validation-fraction=0.03")
    options = ["--objective=plays", "--validation-fraction=0.5", "--max-regression=0.02"]
    status = submit(rows, *options, "--epochs=2", expected_exit_code=1)
    assert "cannot be compared fairly" in status["error"]


@pytest.mark.parametrize("options", [[], ["--learning-rate=2"]], ids=str)
def test_short_lived_items_are_no_changed_input(submit, options):
    rows = create_log("plays", user_count=6000, item_count=50)
    rows["item_id"] += 1000 * ((rows.time.dt.day + rows.item_id) // 4)
    options = ["--objective=plays", *options]
    submit(rows, *options, *list_window_options(1))
    status = submit(rows, *options, *list_window_options(2), "--max-regression=0.05")
    assert status["comparison"]["version_value"] < 0.75 * status["comparison"]["value"]


@pytest.mark.parametrize("extra_options", [[], ["--learning-rate=0.3"]], ids=str)
def test_short_lived_items_are_no_changed_input_after_a_core_start(submit, extra_options):
    rows = create_log("plays", user_count=6000, item_count=50)
    rows["item_id"] += 1000 * ((rows.time.dt.day + rows.item_id) // 4)
    options = ["--objective=plays", "--initialization=core", "--refit", "--time-column=time"]
    options += extra_options
    submit(rows, *options, "--validation-after=2026-03-04", "--until=2026-03-05")
    submit(rows, *options, "--validation-after=2026-03-06", "--max-regression=0.05")


def test_only_a_refit_that_replaces_the_regularization_excuses_it(submit):
    rows = create_genre_log(3000, 2000, 30_000, 29)

    def submit_day(day, *options, **keywords):
        options = [*options, *list_nightly_options(day, day), "--epochs=3", "--regularization=2"]
        return submit(rows, *options, rank=32, **keywords)

    warm_start = f"--warm-start={submit_day(27)['model']}"
    submit_day(28, warm_start)
    error = submit_day(29, "--initialization=core", expected_exit_code=1)["error"]
    assert "on the same validation rows" in error
    submit_day(29, warm_start)


def test_a_window_that_drops_most_rows_is_compared_on_the_same_rows(submit):
    rows = create_log("plays", user_count=6000)
    options = ["--objective=plays", "--time-column=time", "--max-regression=0.3"]
    submit(rows, *options, "--validation-after=2026-03-03", "--until=2026-03-04")
    status = submit(rows, *options, "--since=2026-03-04", "--validation-after=2026-03-06")
    assert "recorded" not in str(status["warnings"])


def test_permuted_ids_are_refused_under_a_sliding_window(submit):
    rows = create_log("plays")
    submit(rows, "--objective=plays", *list_window_options(1))
    rows["user_id"] = (rows.user_id + 1) % 2000
    options = ["--objective=plays", *list_window_options(2), "--max-regression=0.05"]
    assert "changed their meaning" in submit(rows, *options, expected_exit_code=1)["error"]


def test_new_users_of_later_days_replace_no_ids(submit):
    rows = create_log("ratings")
    rows["time"] = pd.Timestamp("2026-03-01") + pd.to_timedelta(rows.user_id % 4, "D")
    options = ["--validation-fraction=0.2", "--time-column=time", "--max-regression=0.1"]
    submit(rows, *options, "--until=2026-03-04")
    options.append("--since=2026-03-02")
    renamed = rows.assign(user_id=rename_a_third(rows.user_id))
    assert "have replaced" in submit(renamed, *options, expected_exit_code=1)["error"]
    assert submit(rows, *options)["version"] == 2


def test_a_tenth_of_replaced_ids_is_refused(submit):
    rows, options = create_log("plays"), [*GATE, "--objective=plays"]
    submit(rows, *options)
    rows["user_id"] += 10**6 * (rows.user_id % 10 == 0)
    submit(rows, *options, expected_exit_code=1)


@pytest.mark.xfail(strict=True, reason="a scaled record is too noisy to judge another rank")
def test_another_fraction_and_rank_commit_an_equal_model(submit):
    """The NDCG of the two models on the test split differs by under 1%."""
    rows, options = create_log("plays"), ["--objective=plays", "--refit", "--max-regression=0.05"]
    submit(rows, *options, "--validation-fraction=0.04")
    submit(rows, *options, "--validation-fraction=0.02", rank=17)


@pytest.mark.xfail(strict=True, reason="without times, new users look like replaced ids")
def test_a_real_turnover_of_users_commits_without_a_time_column(submit):
    rows, options = create_log("plays"), [*GATE, "--objective=plays"]
    submit(rows[rows.user_id < 1500], *options)
    assert submit(rows[rows.user_id >= 500], *options)["version"] == 2
