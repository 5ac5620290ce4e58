#!/usr/bin/env python3
"""Rank the items of the generated event log by their true probabilities, for several catalogs.

It prints how many new items such lists have (journal/bugs/model/no-new-releases.md). The constants
are those of src/io/synthetic/daily_log.cc. A user has not played an item with the probability that
DRAW_COUNT draws of a window miss it.

It also multiplies the new items' probabilities until they have a quarter of the overall NDCG@10.
No ranking reaches that goal with a smaller loss of expected DCG, since the factor is its Lagrange
multiplier.
"""

from __future__ import annotations

import numpy as np
import pandas as pd

ITEM_COUNTS = (7000, 67_000, 200_000, 667_000, 1_500_000, 3_600_000, 5_000_000, 60_000_000)
USER_COUNT = 500
DRAW_COUNT = 70
WINDOW_DAY_COUNT = 28
NEW_ITEM_AGES = np.arange(1, 8)
LOCAL_SHARES = np.tile([77, 128, 179, 243], 4) / 256
MARKET_SHARES = np.arange(1, 17) ** -1.5 / (np.arange(1, 17) ** -1.5).sum()
RELEASE_SHARE = 51 / 256
DEPTH_SHARES = {0: 1 / 8, 2: 1 / 8, 4: 1 / 8, 6: 1 / 8, 8: 1 / 2}
DAILY_PAIR_COUNT = 4  # Of a user with held-out pairs.
LEAF_SHARES = (1 / 2, 1 / 4, 1 / 8, 1 / 8)


def compute_rank_probabilities(count: int) -> np.ndarray:
    """Returns those of the first 64 ranks of a RankDistribution."""
    fractions, octaves = np.frexp(np.append(np.arange(min(count, 64) + 1), count) + 4.0)
    positions = octaves + 2 * fractions
    return np.asarray(np.diff(positions[:-1]) / (positions[-1] - positions[0]))


def compute_item_probabilities(count: int, max_genre_count: int, leaves: np.ndarray) -> np.ndarray:
    probabilities = np.zeros(64 << 8)
    for requested_depth, depth_share in DEPTH_SHARES.items():
        depth = min(requested_depth, max_genre_count.bit_length() - 1)
        ranks = compute_rank_probabilities(count >> depth)
        for leaf, leaf_share in zip(leaves, LEAF_SHARES, strict=True):
            indices = np.arange(len(ranks)) << depth | leaf % (1 << depth)
            probabilities[indices] += depth_share * leaf_share * ranks
    return np.sort(probabilities)[-100:]


def list_candidates(item_count: int, generator: np.random.Generator) -> pd.DataFrame:
    """Returns the unplayed items of one user, with their probabilities."""
    market = generator.choice(len(MARKET_SHARES), p=MARKET_SHARES)
    local_item_share = (MARKET_SHARES * LOCAL_SHARES)[market] / (MARKET_SHARES @ LOCAL_SHARES)
    leaves = generator.integers(256, size=len(LEAF_SHARES))
    age_shares = compute_rank_probabilities(60)
    parts = []
    for size, share in (
        (0.4 * item_count, 1 - LOCAL_SHARES[market]),
        (0.6 * item_count * local_item_share, LOCAL_SHARES[market]),
    ):
        old_count, release_count = max(32, int(0.86 * size)), max(1, int(0.001 * size))
        old = compute_item_probabilities(old_count, old_count // 32, leaves)
        old *= share * (1 - RELEASE_SHARE)
        parts.append(pd.DataFrame({"probability": old, "exposure": old, "is_new": False}))
        releases = compute_item_probabilities(release_count, release_count, leaves)
        releases *= share * RELEASE_SHARE
        for age in NEW_ITEM_AGES:
            exposure = releases * age_shares[:age].sum() / WINDOW_DAY_COUNT
            columns = {"probability": releases * age_shares[age], "exposure": exposure}
            parts.append(pd.DataFrame(columns).assign(is_new=True))
    items = pd.concat(parts)
    is_unplayed = generator.random(len(items)) < np.exp(-DRAW_COUNT * items.exposure)
    return items[is_unplayed]


def rank_items(items: pd.DataFrame, new_item_factor: float) -> pd.DataFrame:
    scores = items.probability.to_numpy() * np.where(items.is_new, new_item_factor, 1)
    top = items.iloc[np.argsort(-scores)[:10]]
    return top.assign(gain=top.probability / np.log2(np.arange(10) + 2))


def estimate_new_item_ratio(lists: pd.DataFrame) -> float:
    """Returns the NDCG@10 of new items over the overall one. A user has at most one new pair."""
    new_pair_share = RELEASE_SHARE * compute_rank_probabilities(60)[NEW_ITEM_AGES].sum()
    ideal_gain = (1 / np.log2(np.arange(DAILY_PAIR_COUNT) + 2)).sum()
    new_ndcg = lists.gain[lists.is_new].sum() / new_pair_share
    return float(new_ndcg / (DAILY_PAIR_COUNT * lists.gain.sum() / ideal_gain))


def main() -> None:
    generator = np.random.default_rng(0)
    for item_count in ITEM_COUNTS:
        users = [list_candidates(item_count, generator) for _ in range(USER_COUNT)]
        old_gain = pd.concat(rank_items(items, 0) for items in users).gain.sum()
        for factor in 1.1 ** np.arange(100):
            lists = pd.concat(rank_items(items, factor) for items in users)
            ratio = estimate_new_item_ratio(lists)
            if factor == 1 or ratio >= 0.25:
                print(
                    f"{item_count} items, factor {factor:.1f}: {lists.is_new.mean():.1%} of the "
                    f"entries are new, add {lists.gain.sum() / old_gain - 1:.2%} to the expected "
                    f"DCG, and have {ratio:.2f} of the overall NDCG@10"
                )
            if ratio >= 0.25:
                break


if __name__ == "__main__":
    main()
