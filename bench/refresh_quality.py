#!/usr/bin/env python3
"""Compare `dsgd refresh` with the stale model and with a retraining, by next-day NDCG@10.

LOG is a directory of `dsgd generate --days`, or Parquet with user_id, item_id and timestamp, whose
rows are cut into equal days. The stale model trains on a window, the refresh applies the next day,
the retraining has both, and the day after that is the test. The stale model gives an unknown user
the most played items. --new-users removes the history of a share of the users.

Each cell is the NDCG, and for the refresh then its share of the retraining's gain.
"""

from __future__ import annotations

import argparse
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from dsgd_cli import run_json
from split_metrics import Floats, Ranker, read_rows

FIRST_DAY = np.datetime64("2027-01-01")
AMONG_NEW_ITEMS = "new items, ranked among themselves"

Factors = tuple[Floats, Floats]


def read_log(path: Path, day_count: int) -> pd.DataFrame:
    """Return the events, with consecutive integers as ids and days."""
    rows = pd.read_parquet(path / "train" if path.is_dir() else path)
    if "day" in rows:
        days = pd.factorize(rows.day.astype(str), sort=True)[0]
    else:
        days = (rows.timestamp.rank(method="first").to_numpy(int) - 1) * day_count // len(rows)
    ids = {name: pd.factorize(rows[name])[0] for name in ("user_id", "item_id")}
    return pd.DataFrame({**ids, "day": days})


def read_factors(directory: Path, base: Factors) -> Factors:
    """Return a copy of `base`, whose row indices are the ids, with the rows of `directory`."""
    users, items = base[0].copy(), base[1].copy()
    for factors, name in ((users, "users.parquet"), (items, "items.parquet")):
        if len(ids := np.sort(pd.read_parquet(directory / name, columns=["id"]).id)):
            rows = read_rows(directory / name)[0]
            factors[ids] = np.pad(rows, ((0, 0), (0, 1)))
    return users, items


def train_models(
    arguments: argparse.Namespace, history: pd.DataFrame, events: pd.DataFrame, directory: Path
) -> dict[str, Factors]:
    for name, rows in {"history": history, "events": events}.items():
        rows.assign(day=FIRST_DAY + rows.day.to_numpy("timedelta64[D]")).to_parquet(
            directory / name, index=False
        )
    options = ["--objective=plays", "--rank", arguments.rank, "--progress=none", "--overwrite"]
    options += ["--trend-exponent", arguments.trend_exponent]
    for name, inputs in {"stale": ["history"], "retrained": ["history", "events"]}.items():
        until = FIRST_DAY + np.timedelta64(history.day.max() + len(inputs), "D")
        window = [*(directory / path for path in inputs), "--time-column=day", "--until", until]
        run_json(arguments.dsgd, "train", *window, *options, "--output", directory / name)
    refresh = [
        "refresh",
        directory / "stale",
        directory / "events",
        "--event-weight",
        arguments.event_weight,
    ]
    run_json(arguments.dsgd, *refresh, "--output", directory / "refreshed")

    # One more dimension ranks by popularity for the users without a row.
    shape = pd.concat([history, events]).max() + 1
    users = np.zeros((shape.user_id, arguments.rank + 1), np.float32)
    items = np.zeros((shape.item_id, arguments.rank + 1), np.float32)
    users[:, -1] = 1
    stale = read_factors(directory / "stale", (users, items))
    models = {
        "stale": stale,
        "retrained": read_factors(directory / "retrained", stale),
        "refreshed": read_factors(directory / "refreshed", stale),
    }
    stale[1][:, -1] = np.bincount(
        history.drop_duplicates(["user_id", "item_id"]).item_id, minlength=len(items)
    )
    return models


def create_rankers(
    history: pd.DataFrame, events: pd.DataFrame, test: pd.DataFrame, user_count: int
) -> dict[str, Ranker]:
    pair = ["user_id", "item_id"]
    known = pd.concat([history, events])[pair].drop_duplicates()
    test = test[pair].drop_duplicates().merge(known, how="left", indicator=True)
    test = test[test["_merge"] == "left_only"]
    test = test[test.user_id.isin(known.user_id) & test.item_id.isin(known.item_id)]
    is_old_user = test.user_id.isin(history.user_id)
    slices = {
        "all": test,
        "active users": test[is_old_user & test.user_id.isin(events.user_id)],
        "new users": test[~is_old_user],
        "new items": test[~test.item_id.isin(history.item_id)],
    }
    rankers = {
        name: Ranker((known, rows), 10, user_count) for name, rows in slices.items() if len(rows)
    }
    if "new items" in rankers:
        rankers[AMONG_NEW_ITEMS] = rankers["new items"]
    return rankers


def demote_items(factors: Factors, item_ids: pd.Series[int]) -> Factors:
    """Return `factors` with one more dimension, which ranks `item_ids` last."""
    users, items = (np.pad(rows, ((0, 0), (0, 1))) for rows in factors)
    users[:, -1], items[item_ids, -1] = 1, -1e6
    return users, items


def split_night(
    log: pd.DataFrame, night: int, arguments: argparse.Namespace
) -> tuple[pd.DataFrame, pd.DataFrame, pd.DataFrame]:
    """Return the history, the events and the test."""
    day = night + arguments.window_days
    is_new = np.random.default_rng(night).random(log.user_id.max() + 1) < arguments.new_users
    history = log[log.day.between(night, day - 1) & ~is_new[log.user_id]]
    return history, log[log.day == day], log[log.day == day + 1]


def print_table(results: list[dict[str, object]]) -> None:
    sums = pd.DataFrame(results).groupby("slice", sort=False).sum()
    print("| | Users | Stale | Retrained | Refreshed |\n|---|---|---|---|---|")
    for name, row in sums.iterrows():
        cells = [f"{row[model] / row.users:.4f}" for model in ("stale", "retrained", "refreshed")]
        share = (row.refreshed - row.stale) / max(row.retrained - row.stale, 1e-12)
        print(f"| {name} | {row.users:.0f} | {' | '.join(cells)} ({share:.0%}) |")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("log", type=Path)
    parser.add_argument("--window-days", type=int, default=25)
    parser.add_argument("--nights", type=int, default=12)
    parser.add_argument("--rank", type=int, default=128)
    parser.add_argument("--event-weight", type=float, default=1)
    parser.add_argument("--trend-exponent", type=float, default=0)
    parser.add_argument("--new-users", type=float, default=0)
    parser.add_argument("--sample-users", type=int, default=5000, help="per night and slice")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    log = read_log(arguments.log, arguments.window_days + arguments.nights + 1)
    results: list[dict[str, object]] = []
    for night in range(arguments.nights):
        history, events, test = split_night(log, night, arguments)
        with tempfile.TemporaryDirectory() as directory:
            models = train_models(arguments, history, events, Path(directory))
        for name, ranker in create_rankers(history, events, test, arguments.sample_users).items():
            if name == AMONG_NEW_ITEMS:  # It is the last slice.
                models = {key: demote_items(rows, history.item_id) for key, rows in models.items()}
            count = len(ranker.sample)
            sums = {model: ranker.compute_ndcg(*rows) * count for model, rows in models.items()}
            results.append({"slice": name, "users": count, **sums})
    print_table(results)


if __name__ == "__main__":
    main()
