"""A published list leaves out the pairs that the job read but did not train."""

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd_json
from support.ratings import create_ratings

BY_TIME = "--validation-after=2026-03-04"
BY_FRACTION = "--validation-fraction=0.3"


@pytest.mark.parametrize(
    "options",
    [
        [],
        [BY_TIME],
        [BY_FRACTION, "--half-life=2d", "--min-item-pairs=3"],
        [BY_TIME, "--refit", "--half-life=2d"],
        [BY_TIME, "--refit", "--validation-user-fraction=0.5", "--min-item-pairs=3"],
        [BY_FRACTION, "--validation={}/test"],
    ],
    ids=" ".join,
)
def test_dislikes_zeros_and_neutral_ratings_are_not_recommended(shared_cluster, tmp_path, options):
    random = np.random.default_rng(0)
    rows, test = (
        part.assign(time=pd.Timestamp("2026-03-01") + pd.to_timedelta(part.index % 5, "D"))
        for part in create_ratings("plays")
    )
    plays, stars = rows[::2], rows[1::2]
    plays.assign(value=random.integers(-1, 5, len(plays))).to_parquet(tmp_path / "plays")
    stars = stars.assign(value=random.integers(1, 6, len(stars)))
    stars.to_parquet(tmp_path / "stars")
    test.to_parquet(tmp_path / "test")
    job = [tmp_path / "plays", "--objective=plays", "--rank=8", "--time-column=time"]
    job += ["--with-ratings", tmp_path / "stars", "--neutral-rating=3", "--grid-size=7"]
    job += [option.format(tmp_path) for option in options]
    publication = ["--model=m", "--publish", tmp_path / "model", "--publish-top-k=30"]
    status = shared_cluster.run_json("submit", *job, *publication, "--allow-empty-days", "--wait")
    table = pd.read_parquet(tmp_path / "model/recommendations.parquet").explode("items")
    assert len(table) == 30 * rows.user_id.nunique()
    assert table.merge(rows, left_on=["id", "items"], right_on=["user_id", "item_id"]).empty

    stars[stars.value != 3].to_parquet(tmp_path / "stars")
    local = run_dsgd_json("train", *job, "--output", tmp_path / "local")
    assert local["digest"] == status["digest"]


@pytest.mark.parametrize("options", [[], ["--half-life=2d", "--min-item-pairs=3"]], ids=" ".join)
def test_a_neutral_rating_of_a_validation_pair_is_not_recommended(
    shared_cluster, tmp_path, options
):
    rows, test = (part.assign(time=pd.Timestamp("2026-03-01")) for part in create_ratings("plays"))
    for name, part in {"plays": rows, "test": test, "stars": test[::2].assign(value=3)}.items():
        part.to_parquet(tmp_path / name, index=False)
    job = [tmp_path / "plays", "--objective=plays", "--rank=8", "--time-column=time"]
    job += ["--validation", tmp_path / "test", "--grid-size=7", *options]
    ratings = ["--with-ratings", tmp_path / "stars", "--neutral-rating=3"]
    publication = ["--model=n", "--publish", tmp_path / "model", "--publish-top-k=30"]
    status = shared_cluster.run_json("submit", *job, *ratings, *publication, "--wait")
    table = pd.read_parquet(tmp_path / "model/recommendations.parquet").explode("items")
    keys = {"left_on": ["id", "items"], "right_on": ["user_id", "item_id"]}
    assert table.merge(test, **keys).empty
    local = run_dsgd_json("train", *job, "--output", tmp_path / "local")
    assert local["validation"] == status["validation"]
