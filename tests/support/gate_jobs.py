"""Logs, damage and jobs for the tests of the quality gate."""

import itertools

import numpy as np
import pandas as pd
from support.ratings import create_ratings

FRACTION_GATE = ["--validation-fraction=0.2", "--max-regression=0.02"]
MODEL_NUMBERS = itertools.count()


class GatedModel:
    """Trains data frames as the versions of a new model."""

    def __init__(self, cluster, path):
        self.cluster, self.path, self.name = cluster, path, f"gated{next(MODEL_NUMBERS)}"

    def commit(self, rows, *options, rank=16, expected_exit_code=0):
        rows.to_parquet(self.path, index=False)
        job = ["submit", self.path, f"--model={self.name}", f"--rank={rank}", "--wait", *options]
        return self.cluster.run_json(*job, expected_exit_code=expected_exit_code)

    def expect_refusal(self, check_name, rows, *options, rank=16):
        status = self.commit(rows, *options, rank=rank, expected_exit_code=1)
        assert status["error"].startswith("quality gate failed")
        check = get_check(status, check_name)
        assert check["outcome"] == "failed", status["checks"]
        assert check["message"] in status["error"]
        return status


def get_check(status, name):
    (check,) = (check for check in status["checks"] if check["name"] == name)
    return check


def create_log(objective, user_count=2000, item_count=500):
    rows = create_ratings(objective, user_count, item_count)[0]
    days = np.random.default_rng(0).integers(6, size=len(rows))
    return rows.assign(time=pd.Timestamp("2026-03-01") + pd.to_timedelta(days, "D"))


def create_monthly_log(objective, **counts):
    rows = create_log(objective, **counts)
    days = np.random.default_rng(1).integers(29, size=len(rows))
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


def rename_ids(ids, share):
    return ids + 10**6 * (ids % 100 < 100 * share)


def permute_ids(ids, share):
    chosen = np.random.default_rng(0).permutation(ids.unique())[: round(share * ids.nunique())]
    return ids.map(pd.Series(np.roll(chosen, 1), chosen)).fillna(ids).astype(ids.dtype)
