"""Default options train a group of users whose items are all far from the most played ones."""

import shutil

import numpy as np
import pandas as pd
from support.local_cluster import run_dsgd_json

FIRST_MARKET_ID = 10**12


def test_a_market_beside_200_million_plays_gets_its_own_tracks(tmp_path):
    random = np.random.default_rng(3)
    users = np.repeat(np.arange(8000), 50)
    market = pd.DataFrame({"user_id": users, "item_id": random.integers(1500, size=len(users))})
    (market + FIRST_MARKET_ID).assign(value=2).to_parquet(tmp_path / "market.parquet")
    inputs, model = ["synthetic:ratings=201000000", tmp_path / "market.parquet"], tmp_path / "model"
    run_dsgd_json("train", *inputs, "--objective=plays", "--output", model, timeout=900)
    ranking = run_dsgd_json("recommend", model, "--user", FIRST_MARKET_ID)
    shutil.rmtree(model)  # It takes 2 GB.
    assert sum(item["id"] >= FIRST_MARKET_ID for item in ranking["items"]) >= 8
