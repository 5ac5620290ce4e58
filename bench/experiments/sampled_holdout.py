#!/usr/bin/env python3
"""Compare holding out the last day of a sample of users with holding it out for all of them.

    bench/experiments/sampled_holdout.py DSGD [--log LOG.parquet] --window-days 28 --last-day 29

LOG has one row per play, with user_id, item_id and an integer `day`. Without it, a log with
markets, releases and drifting tastes is generated. Each line of the output is a JSON object of
NDCG@10 values, which journal/design/single-training.md explains.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

Array = NDArray[Any]
DISCOUNTS = 1 / np.log2(np.arange(2, 12))
EXPONENTS = (0, 0.125, 0.25, 0.5, 1)
MAX_SCORED_USERS = 6000
NEW_ITEM_DAYS = 3
MARKET_USER_COUNTS = (36_000, 10_000, 3000, 1000)
VARIANTS = {
    "default": [],
    "seed 1": ["--seed=1"],
    "rank 48": ["--rank=48"],
    "rank 32": ["--rank=32"],
    "regularization 0.2": ["--regularization=0.2"],
    "regularization 2": ["--regularization=2"],
    "3 epochs": ["--epochs=3"],
}


def generate_log(day_count: int) -> pd.DataFrame:
    """Each market has its own genres of 100 tracks, and a user plays two of them."""
    generator = np.random.default_rng(0)
    parts = []
    for market, user_count in enumerate(MARKET_USER_COUNTS):
        shape = (user_count // 250, 100)
        user_genres = generator.integers(shape[0], size=(user_count, 2))
        activities = generator.lognormal(0, 0.9, user_count)
        popularities = generator.lognormal(0, 1.5, shape)
        release_days = generator.integers(day_count - 120, day_count, shape)
        for day in range(day_count):
            is_drifting = generator.random(user_genres.shape) < 0.02
            user_genres[is_drifting] = generator.integers(shape[0], size=is_drifting.sum())
            ages = day - release_days
            weights = popularities * (ages >= 0) * (1 + 6 * 0.7 ** np.maximum(ages, 0))
            bounds = (weights / weights.sum(axis=1, keepdims=True)).cumsum()
            users = np.repeat(np.arange(user_count), generator.poisson(activities))
            genres = user_genres[users, generator.integers(2, size=len(users))]
            is_random = generator.random(len(users)) < 0.2
            genres[is_random] = generator.integers(shape[0], size=is_random.sum())
            items = np.searchsorted(bounds[:-1], genres + generator.random(len(users)), "right")
            ids = {"user_id": users + market * 10**6, "item_id": items + market * 10**6}
            parts.append(pd.DataFrame(ids).assign(day=day, market=market))
    return pd.concat(parts, ignore_index=True)


@dataclass(frozen=True)
class Model:
    """Rows are indexed by id, and are zeros for an id without training rows."""

    users: Array
    items: Array
    metadata: dict[str, Any]


@dataclass(frozen=True)
class Trainer:
    dsgd: Path
    directory: Path
    row_counts: tuple[int, int]

    def train_model(self, rows: pd.DataFrame, options: list[str]) -> Model:
        with tempfile.TemporaryDirectory(dir=self.directory) as name:
            path, output = Path(name) / "rows.parquet", Path(name) / "model"
            rows[["user_id", "item_id"]].to_parquet(path, index=False)
            rank = [] if any(option.startswith("--rank") for option in options) else ["--rank=64"]
            job = [str(path), "--objective=plays", *rank, *options, f"--output={output}"]
            subprocess.run([self.dsgd, "train", *job], check=True, capture_output=True)
            sides = []
            for side, row_count in zip(("users", "items"), self.row_counts, strict=True):
                table = pd.read_parquet(output / f"{side}.parquet")
                sides.append(np.zeros((row_count, len(table.features.iloc[0])), np.float32))
                sides[-1][table["id"].astype(int)] = np.stack(table.features)
            return Model(sides[0], sides[1], json.loads((output / "model.json").read_text()))


def compute_pair_keys(rows: pd.DataFrame) -> Array:
    keys: Array = rows.user_id.to_numpy() << 32 | rows.item_id.to_numpy()
    return keys


def choose_hashed_pairs(rows: pd.DataFrame) -> Array:
    is_chosen: Array = pd.util.hash_array(compute_pair_keys(rows)) % 10 == 0
    return is_chosen


def select_test_rows(rows: pd.DataFrame, training: pd.DataFrame) -> pd.DataFrame:
    """Keep the distinct pairs that `training` lacks, if it has their user and their item."""
    rows = rows[rows.user_id.isin(training.user_id) & rows.item_id.isin(training.item_id)]
    known = training[training.user_id.isin(rows.user_id)]
    is_known = pd.Series(compute_pair_keys(rows)).isin(compute_pair_keys(known)).to_numpy()
    return rows[~is_known].drop_duplicates(["user_id", "item_id"])


def measure_ndcgs(model: Model, test: pd.DataFrame, excluded: pd.DataFrame) -> Array:
    """Return the NDCG@10 of the first users of `test`, without the `excluded` pairs."""
    users = pd.Index(np.unique(test.user_id)[:MAX_SCORED_USERS])
    excluded, test = (rows[rows.user_id.isin(users)] for rows in (excluded, test))
    scores = model.users[users] @ model.items.T
    scores[users.get_indexer(excluded.user_id), excluded.item_id] = -np.inf
    gains = np.zeros(len(users))
    test_keys = compute_pair_keys(test)
    for discount in DISCOUNTS:
        items = scores.argmax(axis=1)
        scores[np.arange(len(users)), items] = -np.inf
        gains += discount * np.isin(users.to_numpy() << 32 | items, test_keys)
    counts = np.minimum(np.bincount(users.get_indexer(test.user_id), minlength=len(users)), 10)
    ndcgs: Array = gains / DISCOUNTS.cumsum()[counts - 1]
    return ndcgs


def scale_by_trend(model: Model, rows: pd.DataFrame, window_days: int, exponent: float) -> Model:
    """Scale each item by a power of the recency of its pairs' first plays in `rows`."""
    first_days = rows.groupby(["item_id", "user_id"]).day.min()
    recencies = 0.5 ** ((first_days.max() - first_days) / (window_days / 14))
    sums = (recencies / recencies.mean()).groupby("item_id").agg(["sum", "size"])
    trends = np.ones(len(model.items), np.float32)
    trends[sums.index] = (sums["sum"] + 20) / (sums["size"] + 20)
    return replace(model, items=model.items * trends[:, None] ** exponent)


def fold_in_users(model: Model, rows: pd.DataFrame) -> Model:
    """Solve the users of `rows` by the formula in docs/model.md."""
    weights, users = model.metadata["fold_in"], model.users.copy()
    penalty = weights["unobserved_weight"] * model.items.T @ model.items
    penalty += weights["regularization"] * np.eye(len(penalty), dtype=np.float32)
    prior = weights["prior_plays"] * np.array(model.metadata["mean_item"])
    for user, item_ids in rows.groupby("user_id").item_id:
        ids, play_counts = np.unique(item_ids, return_counts=True)
        items = model.items[ids]
        confidences = weights["confidence_scale"] * np.sqrt(np.log1p(play_counts))
        matrix = items.T * confidences @ items + np.sqrt(len(ids)) * penalty
        users[user] = np.linalg.solve(matrix, confidences @ items + confidences.mean() * prior)
    return replace(model, users=users)


class Report:
    """Pools each user's NDCG over the folds."""

    def __init__(self) -> None:
        self.values: dict[str, dict[str, list[float]]] = {}

    def add_ndcgs(self, line: str, name: str, ndcgs: Array) -> None:
        self.values.setdefault(line, {}).setdefault(name, []).extend(ndcgs)

    def print_lines(self) -> None:
        for line, columns in self.values.items():
            means = {name: round(float(np.mean(values)), 5) for name, values in columns.items()}
            user_count = min(map(len, columns.values()))
            print(json.dumps({"line": line, "min_user_count": user_count, **means}))


class Night:
    def __init__(self, trainer: Trainer, log: pd.DataFrame, last_day: int, window_days: int):
        self.trainer, self.window_days, self.report = trainer, window_days, Report()
        self.last_day = last_day
        self.window = log[log.day.between(last_day - window_days + 1, last_day)]
        self.earlier = self.window[self.window.day < last_day]
        self.previous_window = log[log.day.between(last_day - window_days, last_day - 1)]
        self.next_day = select_test_rows(log[log.day == last_day + 1], self.window)
        self.previous = trainer.train_model(self.previous_window, [])
        self.complete, self.full_holdout = (
            {name: trainer.train_model(rows, options) for name, options in VARIANTS.items()}
            for rows in (self.window, self.earlier)
        )

    def measure_next_day(self) -> None:
        for name, model in self.complete.items():
            self.report.add_ndcgs(
                name, "next day", measure_ndcgs(model, self.next_day, self.window)
            )
        for exponent in EXPONENTS:
            model = scale_by_trend(
                self.complete["default"], self.window, self.window_days, exponent
            )
            ndcgs = measure_ndcgs(model, self.next_day, self.window)
            self.report.add_ndcgs(f"exponent {exponent}", "next day", ndcgs)

    def measure_held_out_day(self, is_sampled: Array) -> None:
        """Hold out the last day of the users whose entry of `is_sampled` is set."""
        is_held_out = is_sampled[self.window.user_id] & (self.window.day == self.last_day)
        training, held_out = self.window[~is_held_out], self.window[is_held_out]
        # Both holdouts are scored on the same pairs, so they rank only the items of earlier days.
        test = select_test_rows(select_test_rows(held_out, self.earlier), self.previous_window)
        excluded = self.previous_window[is_sampled[self.previous_window.user_id]]
        is_old_item = self.mark_items(self.earlier)

        def add_ndcgs(line: str, name: str, model: Model) -> None:
            model = replace(model, items=model.items * is_old_item[:, None])
            self.report.add_ndcgs(line, name, measure_ndcgs(model, test, excluded))

        add_ndcgs("default", "previous version", self.previous)
        models = {}
        for name, options in VARIANTS.items():
            models[name] = self.trainer.train_model(training, options)
            add_ndcgs(name, "full holdout", self.full_holdout[name])
            add_ndcgs(name, "sampled holdout", models[name])
        for exponent in EXPONENTS:
            for name, variants in (
                ("full holdout", self.full_holdout),
                ("sampled holdout", models),
            ):
                model = scale_by_trend(
                    variants["default"], self.earlier, self.window_days, exponent
                )
                add_ndcgs(f"exponent {exponent}", name, model)
        self.measure_committed_rows(models["default"], is_sampled)

    def measure_committed_rows(self, model: Model, is_sampled: Array) -> None:
        test = self.next_day
        sampled_test = test[is_sampled[test.user_id]]
        sampled_rows = self.window[self.window.user_id.isin(sampled_test.user_id)]
        models = {
            "all pairs": self.complete["default"],
            "all pairs, seed 1": self.complete["seed 1"],
            "sampled holdout": model,
            "and fold-in": fold_in_users(model, sampled_rows),
        }
        old_items = self.window.item_id[self.window.day <= self.last_day - NEW_ITEM_DAYS]
        slices = {"all users": test, "sampled users": sampled_test}
        slices["new items"] = test[~test.item_id.isin(old_items)]
        if "market" in test:
            slices |= {f"market {market}": rows for market, rows in test.groupby("market")}
        for line, rows in slices.items():
            for name, scored in models.items():
                self.report.add_ndcgs(line, name, measure_ndcgs(scored, rows, self.window))

    def measure_shared_holdout(
        self, column: str, is_sampled: Array, choose_rows: Callable[[pd.DataFrame], Array]
    ) -> None:
        """Both nights hold out the chosen rows of the sampled users, and are compared on them."""

        def split_rows(rows: pd.DataFrame) -> tuple[pd.DataFrame, pd.DataFrame]:
            is_held_out = choose_rows(rows) & is_sampled[rows.user_id]
            return rows[~is_held_out], rows[is_held_out]

        training = split_rows(self.window)[0]
        previous_training = split_rows(self.previous_window)[0]
        test = select_test_rows(split_rows(self.earlier)[1], training)
        test = select_test_rows(test, previous_training)
        excluded = pd.concat([training, previous_training])
        excluded = excluded[is_sampled[excluded.user_id]]
        is_old_item = self.mark_items(previous_training)

        def add_ndcgs(line: str, name: str, model: Model) -> None:
            model = replace(model, items=model.items * is_old_item[:, None])
            self.report.add_ndcgs(line, name, measure_ndcgs(model, test, excluded))

        previous = self.trainer.train_model(previous_training, [])
        add_ndcgs("default", f"previous version, {column}", previous)
        for name, options in VARIANTS.items():
            add_ndcgs(name, column, self.trainer.train_model(training, options))

    def mark_items(self, rows: pd.DataFrame) -> Array:
        return np.bincount(rows.item_id, minlength=self.trainer.row_counts[1]) > 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("--log", type=Path)
    parser.add_argument("--window-days", type=int, default=28)
    parser.add_argument("--last-day", type=int, default=29)
    parser.add_argument("--sample-divisor", type=int, default=10, help="1 in N users is sampled")
    parser.add_argument("--folds", type=int, default=1, help="disjoint samples, which are pooled")
    arguments = parser.parse_args()
    last_day, window_days = arguments.last_day, arguments.window_days
    log = pd.read_parquet(arguments.log) if arguments.log else generate_log(last_day + 2)
    log = log[log.day.between(last_day - window_days, last_day + 1)].copy()
    generator = np.random.default_rng(0)
    for column in ("user_id", "item_id"):
        indices, ids = pd.factorize(log[column])
        log[column] = generator.permutation(len(ids))[indices]
    row_counts = (log.user_id.max() + 1, log.item_id.max() + 1)
    with tempfile.TemporaryDirectory() as directory:
        trainer = Trainer(arguments.dsgd, Path(directory), row_counts)
        night = Night(trainer, log, last_day, window_days)
        night.measure_next_day()
        for fold in range(arguments.folds):
            is_sampled = np.arange(row_counts[0]) % arguments.sample_divisor == fold
            night.measure_held_out_day(is_sampled)
            night.measure_shared_holdout("hashed pairs", is_sampled, choose_hashed_pairs)
            night.measure_shared_holdout(
                "two days", is_sampled, lambda rows: rows.day.to_numpy() >= last_day - 1
            )
    night.report.print_lines()


if __name__ == "__main__":
    main()
