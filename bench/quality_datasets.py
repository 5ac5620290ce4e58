"""Synthetic data sets of many shapes, for default_quality.py."""

from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import numpy as np
import pandas as pd
from dsgd_cli import run_json
from numpy.typing import NDArray
from split_metrics import Split

Indices = NDArray[np.int64]


class Dataset(Protocol):
    @property
    def objective(self) -> str: ...

    def create_split(self, random: np.random.Generator, dsgd: Path, directory: Path) -> Split: ...


@dataclass(frozen=True)
class Shape:
    """Log-normal user activity and Zipf item popularity."""

    user_count: int
    item_count: int
    pair_count: int
    zipf_exponent: float = 0.8
    cluster_count: int = 1
    cluster_boost: float = 100  # How much more often a user draws an item of the same cluster.
    clusters_per_user: int = 1

    def draw_pairs(self, random: np.random.Generator) -> tuple[Indices, Indices]:
        activity = random.lognormal(0, 1, self.user_count)
        popularity = (np.arange(self.item_count) + 3.0) ** -self.zipf_exponent
        item_clusters = random.integers(self.cluster_count, size=self.item_count)
        user_clusters = random.integers(
            self.cluster_count, size=(self.user_count, self.clusters_per_user)
        )
        pairs = np.empty(0, np.int64)
        while len(pairs) < self.pair_count:
            users = random.choice(self.user_count, self.pair_count, p=activity / activity.sum())
            clusters = user_clusters[
                users, random.integers(self.clusters_per_user, size=len(users))
            ]
            items = np.empty_like(users)
            for cluster in range(self.cluster_count):
                weights = popularity * np.where(item_clusters == cluster, self.cluster_boost, 1)
                rows = np.flatnonzero(clusters == cluster)
                items[rows] = random.choice(self.item_count, len(rows), p=weights / weights.sum())
            pairs = pd.unique(np.concatenate([pairs, users * self.item_count + items]))
        return np.divmod(pairs[: self.pair_count], self.item_count)


def split_rows(
    random: np.random.Generator, users: Indices, items: Indices, values: NDArray[np.float64]
) -> Split:
    table = pd.DataFrame({"user_id": users, "item_id": items, "value": values})
    is_test = random.random(len(table)) < 0.1
    return table[~is_test], table[is_test]


@dataclass(frozen=True)
class Ratings(Shape):
    """A planted model. signal, bias and noise are standard deviations."""

    objective = "ratings"
    rank: int = 10
    decay: float = 0  # Dimension k has the strength k^-decay.
    signal: float = 0.7
    bias: float = 0.3
    noise: float = 0.5
    scale: float = 1
    is_stars: bool = False  # Integers from 1 to 5.
    outlier_share: float = 0  # Of the ratings, which get 10 times the noise.
    is_log_normal: bool = False
    bot_count: int = 0  # Users who rate every item. They have no test rows.
    bot_value: float | None = None  # Uniform from 1 to 5 by default.

    def create_split(self, random: np.random.Generator, dsgd: Path, directory: Path) -> Split:
        users, items = self.draw_pairs(random)
        strengths = np.arange(1.0, self.rank + 1) ** -self.decay
        strengths *= self.signal / np.linalg.norm(strengths)
        user_factors = random.normal(size=(self.user_count, self.rank)) * strengths
        item_factors = random.normal(size=(self.item_count, self.rank))
        values = 3.5 + np.einsum("ij,ij->i", user_factors[users], item_factors[items])
        values += random.normal(0, self.bias, self.user_count)[users]
        values += random.normal(0, self.bias, self.item_count)[items]
        is_outlier = random.random(len(values)) < self.outlier_share
        values += random.normal(0, self.noise * np.where(is_outlier, 10, 1))
        if self.is_stars:
            values = values.round().clip(1, 5)
        if self.is_log_normal:
            values = np.exp(values)
        train, test = split_rows(random, users, items, values * self.scale)
        bots, items = np.divmod(np.arange(self.bot_count * self.item_count), self.item_count)
        values = (self.bot_value or random.uniform(1, 5, len(bots))) * self.scale
        bot_rows = {"user_id": self.user_count + bots, "item_id": items, "value": values}
        return pd.concat([train, pd.DataFrame(bot_rows)]), test


@dataclass(frozen=True)
class Plays(Shape):
    objective = "plays"
    bot_count: int = 0  # Users who play every item. They have no test rows.

    def create_split(self, random: np.random.Generator, dsgd: Path, directory: Path) -> Split:
        users, items = self.draw_pairs(random)
        train, test = split_rows(random, users, items, np.ceil(random.lognormal(1, 1, len(users))))
        bots, items = np.divmod(np.arange(self.bot_count * self.item_count), self.item_count)
        bot_rows = {"user_id": self.user_count + bots, "item_id": items, "value": 1.0}
        return pd.concat([train, pd.DataFrame(bot_rows)]), test


@dataclass(frozen=True)
class PlayEvents:
    """An unfiltered log. Popularity is 1 / (rank + 3), and each user prefers one cluster."""

    objective = "plays"
    user_count: int
    item_count: int
    min_plays: int  # Per user.
    max_plays: int
    one_hit_user_count: int = 0  # Further users, who play only the most popular item.
    cluster_count: int = 16
    cluster_share: float = 0.6  # Of a user's plays.

    def create_split(self, random: np.random.Generator, dsgd: Path, directory: Path) -> Split:
        play_counts = random.integers(self.min_plays, self.max_plays + 1, self.user_count)
        users = np.repeat(np.arange(self.user_count), play_counts)
        clusters = random.integers(self.cluster_count, size=self.user_count)[users]
        is_clustered = random.random(len(users)) < self.cluster_share
        item_clusters = np.arange(self.item_count) % self.cluster_count
        popularity = 1 / (np.arange(self.item_count) + 3)
        items = random.choice(self.item_count, len(users), p=popularity / popularity.sum())
        for cluster in range(self.cluster_count):
            weights = popularity * (item_clusters == cluster)
            rows = np.flatnonzero(is_clustered & (clusters == cluster))
            items[rows] = random.choice(self.item_count, len(rows), p=weights / weights.sum())
        users = np.append(users, self.user_count + np.arange(self.one_hit_user_count))
        items = np.pad(items, (0, self.one_hit_user_count))
        pairs, counts = np.unique(users * self.item_count + items, return_counts=True)
        users, items = np.divmod(pairs, self.item_count)
        return split_rows(random, users, items, counts.astype(np.float64))


@dataclass(frozen=True)
class Generated:
    """The output of `dsgd generate` with `options`."""

    objective: str
    options: str

    def create_split(self, random: np.random.Generator, dsgd: Path, directory: Path) -> Split:
        options = ["--kind", self.objective, *self.options.split()]
        run_json(dsgd, "generate", *options, "--output", directory)
        return pd.read_parquet(directory / "train"), pd.read_parquet(directory / "test")


DATASETS: dict[str, Dataset] = {
    "bias": Ratings(6000, 8000, 210_000, bias=0.9, signal=0.15),
    "stars": Ratings(10_000, 3000, 690_000, rank=20, is_stars=True),
    "high-rank": Ratings(4000, 2000, 1_000_000, rank=50, signal=1, noise=0.3),
    "clean": Ratings(5000, 2000, 460_000, rank=8, noise=0.1, scale=20),
    "noisy": Ratings(8000, 3000, 400_000, signal=0.3, noise=1),
    "sparse": Ratings(50_000, 20_000, 440_000, rank=4),
    "random-bots": Ratings(8000, 4000, 460_000, bot_count=20, scale=0.2),
    "regions": Ratings(12_000, 4000, 560_000, cluster_count=8),
    "wide": Ratings(1500, 30_000, 640_000),
    "tiny": Ratings(300, 200, 10_000, rank=4),
    "20-users": Ratings(20, 40_000, 500_000, zipf_exponent=0.2, rank=5),
    "50-items": Ratings(30_000, 50, 510_000, rank=5),
    "50-items-sparse": Ratings(100_000, 50, 500_000, rank=5),
    "50-items-clean": Ratings(100_000, 50, 500_000, zipf_exponent=0.5, rank=3, noise=0.3),
    "200-items-sparse": Ratings(60_000, 200, 520_000, rank=6),
    "200-users-sparse": Ratings(200, 80_000, 470_000, zipf_exponent=0.5, rank=6),
    "dense": Ratings(1000, 800, 590_000, zipf_exponent=0.3, rank=15, decay=0.7),
    "constant-bots": Ratings(6000, 6000, 410_000, is_stars=True, bot_count=10, bot_value=5),
    "many-regions": Ratings(20_000, 10_000, 670_000, cluster_count=20, rank=16),
    "small-stars": Ratings(943, 1700, 100_000, decay=0.5, signal=0.5, noise=0.8, is_stars=True),
    "small-wide": Ratings(500, 10_000, 140_000),
    "noise-free": Ratings(4000, 2000, 500_000, rank=5, noise=0.01),
    "outliers": Ratings(8000, 3000, 500_000, outlier_share=0.01),
    "log-normal": Ratings(8000, 3000, 500_000, noise=0.3, is_log_normal=True),
    "200k-bot": Ratings(8000, 200_000, 600_000, zipf_exponent=1, bot_count=1),
    "10-items": Ratings(40_000, 10, 160_000, zipf_exponent=0.5, rank=2),
    "5-users": Ratings(5, 40_000, 130_000, zipf_exponent=0.1, rank=2, noise=0.3),
    "2-per-user": Ratings(150_000, 2000, 300_000, zipf_exponent=1.1, rank=3),
    "steep-popularity": Ratings(15_000, 50_000, 300_000, zipf_exponent=1.4, rank=6),
    "pure-noise": Ratings(3000, 3000, 150_000, signal=0, bias=0),
    "low-noise-decaying": Ratings(1500, 1000, 300_000, 0.5, rank=40, decay=1, noise=0.03),
    "many-bots": Ratings(3000, 1500, 150_000, rank=5, is_stars=True, bot_count=100),
    "generated": Generated("ratings", "--ratings 2000000"),
    "plays-tall": Plays(100_000, 300, 900_000, cluster_count=10, cluster_boost=15),
    "plays-dense": Plays(5000, 1200, 500_000, 0.6, 20, 30, clusters_per_user=2),
    "plays-topics": Plays(30_000, 10_000, 900_000, 0.9, 100, 100, clusters_per_user=3),
    "plays-wide": Plays(3000, 40_000, 500_000, 0.9, 20, 30, clusters_per_user=2),
    "plays-50-items": Plays(100_000, 50, 500_000, cluster_count=5, cluster_boost=6),
    "plays-1000-items": Plays(60_000, 1000, 500_000, 1, 30, 40),
    "plays-100-users": Plays(100, 20_000, 100_000, 0.8, 5, 10),
    "plays-bots": Plays(10_000, 5000, 300_000, 0.9, 20, 30, bot_count=20),
    "plays-sparse": PlayEvents(300_000, 5000, 1, 3),
    "plays-sparse-wide": PlayEvents(300_000, 100_000, 1, 3),
    "plays-one-hit": PlayEvents(20_000, 5000, 30, 30, one_hit_user_count=480_000),
    "plays-generated-50-items": Generated(
        "plays", "--ratings 1000000 --ratings-per-user 5 --ratings-per-item 20000"
    ),
    "plays-generated": Generated("plays", "--ratings 2000000"),
}
