"""`--max-regression` recognizes users and items by their pairs, and so finds wrong ids."""

import json

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd_json
from test_gate_fairness import GATE, create_genre_log, create_log
from test_gate_fairness import submit as submit


def create_monthly_log(objective, **counts):
    rows = create_log(objective, **counts)
    days = np.random.default_rng(1).integers(29, size=len(rows))
    return rows.assign(time=pd.Timestamp("2026-03-01") + pd.to_timedelta(days, "D"))


def rename_ids(ids, share):
    return ids + 10**6 * (ids % 100 < 100 * share)


def permute_ids(ids, share):
    chosen = np.random.default_rng(0).permutation(ids.unique())[: round(share * ids.nunique())]
    return ids.map(pd.Series(np.roll(chosen, 1), chosen)).fillna(ids).astype(ids.dtype)


@pytest.mark.parametrize("objective", ["plays", "ratings"])
@pytest.mark.parametrize("has_times", [False, True])
def test_a_part_of_wrong_ids_is_refused(submit, objective, has_times):
    rows = create_monthly_log(objective)
    options = [f"--objective={objective}", "--validation-fraction=0.2", "--max-regression=0.1"]
    options += ["--epochs=2", *["--time-column=time"] * has_times]
    submit(rows[rows.time.dt.day < 29], *options)
    rows = rows[rows.time.dt.day > 1]
    for side in ("user", "item"):
        for transform, share in ((rename_ids, 0.1), *((permute_ids, s) for s in (0.1, 0.4, 0.8))):
            damaged = rows.assign(**{f"{side}_id": transform(rows[f"{side}_id"], share)})
            error = submit(damaged, *options, expected_exit_code=1)["error"]
            assert f"{side} ids have changed their meaning" in error
    assert submit(rows, *options)["version"] == 2


@pytest.mark.parametrize("time_options", [[], ["--time-column=time"]], ids=str)
def test_a_part_of_renamed_users_and_items_is_refused(submit, time_options):
    rows = create_genre_log(600, 9000, 100_000, 1)
    options = ["--objective=plays", "--validation-fraction=0.2", "--max-regression=0.1"]
    options += time_options
    submit(rows, *options)
    for share in (0.15, 0.12, 0.18, 0.25, 0.5):
        renamed = {column: rename_ids(rows[column], share) for column in ("user_id", "item_id")}
        assert "ids have" in submit(rows.assign(**renamed), *options, expected_exit_code=1)["error"]


def test_renamed_users_and_items_commit_with_the_named_option(submit):
    rows = create_genre_log(600, 9000, 100_000, 1)
    options = ["--objective=plays", "--validation-fraction=0.2", "--max-regression=0.1"]
    submit(rows, *options)
    for column in ("user_id", "item_id"):
        rows[column] = rename_ids(rows[column], 0.15)
    assert "--max-shrinkage 1" in submit(rows, *options, expected_exit_code=1)["error"]
    assert submit(rows, *options, "--max-shrinkage=1")["version"] == 2


def test_a_real_turnover_of_a_part_of_users_and_items_commits(submit):
    """15% of each side is replaced by ids with other histories."""
    rows = create_genre_log(690, 9000, 130_000, 1)
    options = ["--objective=plays", "--validation-fraction=0.2", "--max-regression=0.1"]
    remainders = rows[["user_id", "item_id"]] % 23
    submit(rows[(remainders < 20).all(axis=1)], *options)
    assert submit(rows[(remainders >= 3).all(axis=1)], *options)["version"] == 2


@pytest.mark.parametrize("item_count", [50, 500])
def test_deleted_users_merged_items_and_new_counts_commit(submit, item_count):
    """With 50 items, many users have equal histories by chance."""
    rows = create_log("plays", item_count=item_count)
    options = ["--objective=plays", "--validation-fraction=0.2", "--max-regression=0.3"]
    submit(rows[(rows.time < "2026-03-06") & (rows.user_id % 10 > 0)], *options)
    rows = rows[(rows.time > "2026-03-01") & (rows.user_id % 10 < 9)]
    rows = rows.assign(item_id=rows.item_id.clip(3), value=rows.value + 1)
    assert submit(rows, *options)["version"] == 2


def test_a_turnover_of_both_users_and_items_is_refused(submit):
    rows, options = create_log("plays"), [*GATE, "--objective=plays"]
    for offset, exit_code in ((10**6, 0), (2 * 10**6, 1)):
        market = rows.assign(user_id=rows.user_id + offset, item_id=rows.item_id + offset)
        status = submit(pd.concat([rows, market]), *options, expected_exit_code=exit_code)
    assert "new user ids have replaced" in status["error"]


@pytest.mark.parametrize("damage", ["swapped_columns", "session_ids"])
def test_recognized_users_do_not_excuse_a_damaged_part(submit, damage):
    rows = create_log("ratings")
    options = ["--validation-fraction=0.2", "--max-regression=0.2"]
    rows["item_id"] += 10**6
    submit(rows, *options)
    part = rows[rows.user_id % 3 == 0]
    if damage == "swapped_columns":
        part = part.assign(user_id=part.item_id, item_id=part.user_id)
    else:
        part = part.assign(user_id=part.user_id + 10**7 * (1 + part.index % 8))
    status = submit(pd.concat([rows[rows.user_id % 3 > 0], part]), *options, expected_exit_code=1)
    assert "new user ids have replaced" in status["error"]


def create_episode_log(play_probability):
    """Returns 4 weeks of plays of 600 shows, each with one new item per week."""
    generator = np.random.default_rng(0)
    subscriptions = create_genre_log(5000, 600, 80_000, 1).drop_duplicates(["user_id", "item_id"])
    weeks = []
    for week in range(4):
        rows = subscriptions[generator.random(len(subscriptions)) < play_probability]
        offsets = pd.to_timedelta(168 * week + 12 * (rows.item_id % 14), "h")
        weeks.append(rows.assign(item_id=rows.item_id + 1000 * week, time=rows.time + offsets))
    return pd.concat(weeks, ignore_index=True)


@pytest.mark.parametrize(("play_probability", "hour"), [(0.9, 0), (1, 0), (1, 12)])
def test_weekly_episodes_commit(submit, play_probability, hour):
    rows = create_episode_log(play_probability)
    options = ["--objective=plays", "--validation-fraction=0.1", "--max-regression=0.05"]
    for day in (1, 2, 4, 8):
        since, until = (f"2026-03-{bound:02}T{hour:02}:00:00Z" for bound in (day, day + 7))
        submit(rows, *options, "--time-column=time", f"--since={since}", f"--until={until}")


def test_weekly_episodes_without_times_commit_with_the_named_option(submit):
    rows = create_episode_log(1)
    options = ["--objective=plays", "--validation-fraction=0.1", "--max-regression=0.05"]
    submit(rows[rows.time.dt.day <= 7], *options)
    rows = rows[rows.time.dt.day.between(2, 8)]
    assert "--max-shrinkage 1" in submit(rows, *options, expected_exit_code=1)["error"]
    assert submit(rows, *options, "--max-shrinkage=1")["version"] == 2


def test_scores_decide_if_no_history_is_recognized(submit):
    rows, options = create_log("plays"), [*GATE, "--objective=plays"]
    submit(rows, *options)
    rows = rows.assign(user_id=permute_ids(rows.user_id, 1), item_id=permute_ids(rows.item_id, 1))
    assert "instead of about" in submit(rows, *options, expected_exit_code=1)["error"]


def test_short_lived_items_commit_with_another_rank(submit):
    rows = create_monthly_log("plays", user_count=20_000, item_count=150)
    rows["item_id"] += 1000 * ((rows.time.dt.day + rows.item_id) // 4)
    options = ["--objective=plays", "--time-column=time", "--half-life=1d", "--max-regression=0.05"]
    submit(rows, *options, "--validation-after=2026-03-28", "--until=2026-03-29")
    status = submit(rows, *options, "--validation-after=2026-03-29", rank=17)
    assert status["comparison"]["version_value"] < 0.75 * status["comparison"]["value"]


def test_the_sample_is_independent_of_seed_grid_and_workers(shared_cluster, tmp_path):
    job = ["synthetic:ratings=700000", "--objective=plays", "--rank=4", "--epochs=1"]
    run_dsgd_json("train", *job, "--grid-size=1", "--output", tmp_path / "local")
    job += [
        "--grid-size=7",
        "--seed=5",
        "--validation-fraction=0.1",
        "--refit",
        "--model=histories",
    ]
    shared_cluster.run("submit", *job, "--publish", tmp_path / "cluster", "--wait")
    expected, actual = (
        json.loads((tmp_path / name / "model.json").read_text())["dataset"]
        for name in ("local", "cluster")
    )
    for key in ("user_histories", "item_histories"):
        assert len(actual[key]) == 2732
        assert actual[key] == expected[key]
