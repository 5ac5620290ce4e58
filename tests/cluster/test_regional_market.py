"""Default options train a group of users whose items are all far from the most played ones."""

import shutil

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd_json

# The ids of each market's users and items start at a multiple of this.
MARKET_ID_STEP = 10**12


def create_market(first_id, user_count, item_count, hit_share):
    """Returns 50 plays per user, mostly in one of 4 genres. `hit_share` go to global hits."""
    random = np.random.default_rng(user_count)
    users = np.repeat(np.arange(user_count), 50)
    genres = np.where(random.random(len(users)) < 0.8, users, random.integers(4, size=len(users)))
    items = first_id + random.integers(item_count // 4, size=len(users)) * 4 + genres % 4
    hits = random.integers(100, size=len(users))
    items = np.where(random.random(len(users)) < hit_share, hits, items)
    return pd.DataFrame({"user_id": first_id + users, "item_id": items, "value": 2})


@pytest.mark.parametrize("options", [[], ["--epochs=8"]], ids=str)
def test_markets_beside_200_million_plays_get_their_own_tracks(tmp_path, options):
    markets = [(MARKET_ID_STEP, 8000, 1500, 0), (2 * MARKET_ID_STEP, 40_000, 8000, 0.02)]
    markets.append((3 * MARKET_ID_STEP, 200_000, 40_000, 0))
    plays = pd.concat(create_market(*market) for market in markets).drop_duplicates()
    plays.to_parquet(tmp_path / "plays.parquet", index=False)
    inputs, model = ["synthetic:ratings=201000000", tmp_path / "plays.parquet"], tmp_path / "model"
    run_dsgd_json("train", *inputs, "--objective=plays", *options, "--output", model, timeout=900)
    users = [first_id + user for first_id, *_ in markets for user in range(500)]
    (tmp_path / "users.txt").write_text("".join(f"{user}\n" for user in users))
    query = ["--user-file", tmp_path / "users.txt", "--exclude-rated", tmp_path / "plays.parquet"]
    run_dsgd_json("recommend", model, *query, "--output", tmp_path / "ranking")
    shutil.rmtree(model)  # It takes 2 GB.
    ranking = pd.read_parquet(tmp_path / "ranking").explode("items")
    user_markets = ranking["id"] // MARKET_ID_STEP
    own_shares = (ranking["items"] // MARKET_ID_STEP == user_markets).groupby(user_markets).mean()
    assert len(own_shares) == len(markets)
    assert own_shares.loc[:2].min() >= 0.8
    assert own_shares.loc[3] >= 0.4  # Each of its tracks has 1 in 800 of its users.


@pytest.mark.parametrize("precision", ["compact", "full"])
@pytest.mark.parametrize(("rating_count", "rank"), [(500_000, 24), (1_000_000, 100)])
def test_rounded_random_items_give_a_cluster_the_same_model(
    shared_cluster, tmp_path, rating_count, rank, precision
):
    job = [f"synthetic:ratings={rating_count}", "--objective=plays", f"--rank={rank}", "--epochs=5"]
    job.append(f"--item-precision={precision}")
    status = shared_cluster.run_json("submit", *job, f"--model={precision}-{rank}", "--wait")
    assert status["digest"] == run_dsgd_json("train", *job, "--output", tmp_path)["digest"]
