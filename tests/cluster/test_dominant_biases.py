"""Ratings that the biases explain almost entirely train without an unstable learning rate."""

import numpy as np
import pytest
from support.local_cluster import run_dsgd_json
from support.ratings import create_ratings


@pytest.mark.parametrize("rank", [8, 128])
@pytest.mark.parametrize("noise", [0, 2])
@pytest.mark.parametrize("column", ["user_id", "item_id"])
def test_ratings_that_depend_on_one_side_are_fitted(tmp_path, column, noise, rank):
    random = np.random.default_rng(0)
    for name, rows in zip(("train", "test"), create_ratings(), strict=True):
        values = 100 * (rows[column] % 2) + random.normal(0, noise, len(rows))
        rows.assign(value=values).to_parquet(tmp_path / name, index=False)
    job = ["train", tmp_path / "train", "--validation", tmp_path / "test", f"--rank={rank}"]
    status = run_dsgd_json(*job, "--output", tmp_path / "model")
    assert status["validation"]["rmse"] < noise + 1
