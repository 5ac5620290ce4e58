"""Compact items keep the ranking quality of a market of light users beside one with hits."""

import numpy as np
import pandas as pd
from support.local_cluster import run_dsgd_json

HIT_COUNT = 10


def create_market(first_id, user_count, item_count, play_count, genre_count, hit_share):
    """Returns `play_count` plays per user, mostly in one genre. `hit_share` go to the hits."""
    random = np.random.default_rng(user_count)
    users = np.repeat(np.arange(user_count), play_count)
    size = len(users)
    genres = np.where(random.random(size) < 0.85, users, random.integers(genre_count, size=size))
    indices = (item_count // genre_count * random.random(size) ** 2).astype(int)
    items = first_id + HIT_COUNT + indices * genre_count + genres % genre_count
    items = np.where(random.random(size) < hit_share, random.integers(HIT_COUNT, size=size), items)
    plays = pd.DataFrame({"user_id": first_id + users, "item_id": items, "value": 1})
    return plays.drop_duplicates()


def test_compact_items_keep_the_ndcg_of_a_light_market(tmp_path):
    dense_plays = create_market(0, 60_000, 60_000, play_count=80, genre_count=20, hit_share=0.5)
    light_plays = create_market(10**12, 20_000, 16_000, play_count=9, genre_count=8, hit_share=0)
    test_plays = light_plays.drop_duplicates("user_id")
    train_path, test_path = tmp_path / "train.parquet", tmp_path / "test.parquet"
    pd.concat([dense_plays, light_plays.drop(test_plays.index)]).to_parquet(train_path, index=False)
    test_plays.to_parquet(test_path, index=False)

    def measure_ndcg(precision):
        model = tmp_path / precision
        options = ["--objective=plays", "--epochs=8", f"--item-precision={precision}"]
        run_dsgd_json("train", train_path, *options, "--output", model, timeout=300)
        inputs = ["--train", train_path, "--test", test_path]
        return run_dsgd_json("evaluate", model, *inputs, timeout=300)["ndcg_at_10"]

    assert measure_ndcg("compact") >= 0.95 * measure_ndcg("full") > 0.02
