"""Small rating sets with planted structure, and helpers to compare model directories."""

import numpy as np
import pandas as pd


def create_ratings(objective="ratings", user_count=300, item_count=200):
    """Return (train, test). Each user draws most items from one of five groups."""
    random = np.random.default_rng(0)
    users = np.repeat(np.arange(user_count), 30)
    items = random.integers(item_count, size=len(users))
    items = np.where(random.random(len(users)) < 0.8, items // 5 * 5 + users % 5, items)
    if objective == "plays":
        values = random.integers(1, 20, len(users))
    else:
        values = np.where(items % 5 == users % 5, 4.5, 2) + random.integers(-2, 3, len(users)) / 4
    frame = pd.DataFrame({"user_id": users, "item_id": items, "value": values})
    frame = frame.drop_duplicates(["user_id", "item_id"])
    is_test = random.random(len(frame)) < 0.15
    return frame[~is_test], frame[is_test]


def read_files(directory):
    """Return the bytes of each file under `directory`, by relative path."""
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}
