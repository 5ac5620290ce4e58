"""A log of several countries, each with its own catalog, and the table of its users' countries."""

import numpy as np
import pandas as pd

FIRST_DAY = pd.Timestamp("2026-03-01")


def format_day(day):
    return (FIRST_DAY + pd.Timedelta(days=day)).strftime("%Y-%m-%d")


def create_groups(user_counts):
    """Returns the table of groups for the numbers of users by name."""
    names = np.repeat(list(user_counts), list(user_counts.values()))
    return pd.DataFrame({"user_id": np.arange(len(names)), "group": names})


def create_market_log(groups, day_count, rows_per_user_day=1.5, seed=0):
    """Returns plays with a rating each. A user prefers one of 4 genres of the country's items.

    Each day releases 4 items per country, and an item's popularity falls with its age.
    """
    generator = np.random.default_rng(seed)
    row_count = round(len(groups) * day_count * rows_per_user_day)
    activity = generator.lognormal(sigma=0.7, size=len(groups))
    users = generator.choice(len(groups), row_count, p=activity / activity.sum())
    days = generator.integers(day_count, size=row_count)
    genres = np.where(generator.random(row_count) < 0.8, users, generator.permutation(users)) % 4
    releases = 100 + days - (100 * generator.random(row_count) ** 2).astype(int)
    items = pd.factorize(groups.group)[0][users] * 10_000 + releases * 4 + genres
    return pd.DataFrame(
        {
            "user_id": groups.user_id.to_numpy()[users],
            "item_id": items,
            "value": np.where(genres == users % 4, 4, 2) + generator.integers(-1, 2, row_count),
            "time": FIRST_DAY + pd.to_timedelta(days, "D"),
        }
    )


def list_night_options(last_day, day_count):
    bounds = {
        "since": last_day + 1 - day_count,
        "validation-after": last_day,
        "until": last_day + 1,
    }
    return ["--time-column=time", *(f"--{name}={format_day(day)}" for name, day in bounds.items())]
