#!/usr/bin/env python3
"""Print the share of items that bounds cannot rule out of a top 25 (journal/design/top-k.md).

    PYTHONPATH=python bench/experiments/top_k_bounds.py MODEL...

A bound is the dot product of the first factors plus the product of the norms of the others.
"""

import sys

import dsgd
import numpy as np

for location in sys.argv[1:]:
    factors = dsgd.load_factors(location)
    items, biases = factors.items.features, factors.items.biases
    users = np.random.default_rng(0).choice(factors.users.features, 200)
    thresholds = np.sort(users @ items.T + biases)[:, [-25]]
    order = np.argsort(-np.linalg.norm(items, axis=1))[: len(items) // 64 * 64]
    for count in (0, 32, 64):
        norms = [np.linalg.norm(rows[:, count:], axis=1) for rows in (users, items)]
        bounds = users[:, :count] @ items[:, :count].T + biases + np.outer(norms[0], norms[1])
        is_possible = bounds >= thresholds
        tile_share = is_possible[:, order].reshape(len(users), -1, 64).any(axis=2).mean()
        print(
            f"{location}, {count} factors: items {is_possible.mean():.3f}, tiles {tile_share:.3f}"
        )
