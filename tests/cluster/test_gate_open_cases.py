"""Inputs on which `--max-regression` gives the wrong verdict (README.md, Known issues)."""

import numpy as np
import pytest
from test_gate_fairness import create_genre_log, list_nightly_options
from test_gate_fairness import submit as submit
from test_gate_id_histories import create_monthly_log, permute_ids, rename_ids


@pytest.mark.xfail(strict=True, reason="wrong ids in new rows look like new behavior")
def test_wrong_ids_in_only_the_newest_rows_are_refused(submit):
    rows = create_monthly_log("plays")
    submit(rows, *list_nightly_options(28, 28))
    rows["item_id"] = rows.item_id.where(rows.time.dt.day < 29, permute_ids(rows.item_id, 0.4))
    submit(rows, *list_nightly_options(29, 28), expected_exit_code=1)


@pytest.mark.xfail(strict=True, reason="the windows have too few histories in common")
def test_permuted_ids_are_refused_after_half_of_the_window_expired(submit):
    rows = create_monthly_log("plays")
    submit(rows, *list_nightly_options(13, 13))
    rows["user_id"] = permute_ids(rows.user_id, 0.4)
    submit(rows, *list_nightly_options(20, 13), expected_exit_code=1)


@pytest.mark.parametrize(
    "rank",
    [
        32,
        pytest.param(33, marks=pytest.mark.xfail(strict=True, reason="the refit had one more day")),
    ],
)
def test_an_equal_model_commits_with_a_refitted_window_of_a_week(submit, rank):
    """The NDCG of the two ranks differs by under 1%."""
    rows = create_genre_log(8000, 4000, 25_000, 8)
    submit(rows, *list_nightly_options(7, 7), rank=32)
    submit(rows, *list_nightly_options(8, 7), rank=rank)


@pytest.mark.xfail(strict=True, reason="the scores equal those of a day with mostly wrong ids")
def test_a_day_of_mostly_seasonal_plays_commits(submit):
    rows = create_genre_log(6000, 4000, 400_000, 29)
    submit(rows, *list_nightly_options(28, 28), rank=32)
    generator = np.random.default_rng(1)
    is_seasonal = (rows.time.dt.day == 29) & (generator.random(len(rows)) < 0.85)
    rows.loc[is_seasonal, "item_id"] = 3000 + generator.integers(30, size=is_seasonal.sum())
    submit(rows, *list_nightly_options(29, 28), rank=32)


@pytest.mark.xfail(strict=True, reason="the later rows explain the replaced ids")
def test_a_part_of_renamed_users_and_items_is_refused_in_a_short_window(submit):
    rows = create_genre_log(600, 9000, 100_000, 6)
    options = ["--objective=plays", "--validation-fraction=0.2", "--max-regression=0.1"]
    options.append("--time-column=time")
    submit(rows, *options, "--until=2026-03-06")
    for column in ("user_id", "item_id"):
        rows[column] = rename_ids(rows[column], 0.15)
    submit(rows, *options, expected_exit_code=1)
