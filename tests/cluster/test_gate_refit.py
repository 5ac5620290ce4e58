"""The quality gate's check `refit`, which scores the rows that a job with `--refit` commits."""

import json

import numpy as np
import pandas as pd
import pytest
from support.gate_jobs import GatedModel, create_genre_log, create_log, get_check
from support.local_cluster import run_dsgd_json

LAST_DAY = pd.Timestamp("2026-03-06")
HOLD_OUT = ["--time-column=time", "--validation-after=2026-03-06"]
GATED_REFIT = [*HOLD_OUT, "--refit", "--max-regression=0.05"]


@pytest.fixture
def model(shared_cluster, tmp_path):
    return GatedModel(shared_cluster, tmp_path / "log")


def create_new_user_rows(items, rows_per_user):
    users = 10**6 + np.arange(len(items)) // rows_per_user
    return pd.DataFrame({"user_id": users, "item_id": items, "time": LAST_DAY})


@pytest.mark.parametrize("objective", ["plays", "ratings"])
def test_new_users_who_damage_only_the_refit_fail_the_gate(model, objective):
    """Their rows are held out and not validated, so no other check reads them."""
    generator = np.random.default_rng(0)
    if objective == "plays":  # Each plays one of 50 lists, which takes all dimensions.
        rows = create_genre_log(4000, 1000, 100_000, 6)
        lists = generator.permutation(1000).reshape(50, 20)
        added = create_new_user_rows(np.tile(lists.ravel(), 400), 20)
    else:  # Each gives extreme ratings by one of 16 patterns, which takes all dimensions.
        rows = create_log(objective)
        added = create_new_user_rows(generator.choice(rows.item_id.unique(), 400_000), 100)
        patterns = generator.choice([rows.value.min(), rows.value.max()], (16, 1000))
        added["value"] = patterns[added.user_id % 16, added.item_id % 1000]
    options = [f"--objective={objective}", *GATED_REFIT]
    damaged = pd.concat([rows, added.astype(rows.dtypes)])
    status = model.expect_refusal("refit", damaged, *options, rank=8)
    assert [check["name"] for check in status["checks"] if check["outcome"] == "failed"] == [
        "refit"
    ]
    assert get_check(model.commit(rows, *options, rank=8), "refit")["value"] < 0


@pytest.mark.parametrize(("objective", "metric"), [("plays", "ndcg_at_10"), ("ratings", "rmse")])
@pytest.mark.parametrize("options", [[], ["--early-stopping=1"]], ids=str)
def test_the_committed_rows_are_scored(model, tmp_path, objective, metric, options):
    rows = create_log(objective)
    job = [f"--objective={objective}", *HOLD_OUT, "--refit", *options]
    status = model.commit(rows, *job)
    local = run_dsgd_json("train", model.path, "--rank=16", *job, "--output", tmp_path / "model")
    assert local["refit_validation"] == status["refit_validation"]
    users, items = (
        pd.read_parquet(tmp_path / "model" / f"{side}.parquet").set_index("id")
        for side in ("users", "items")
    )
    scores = np.stack(users.features) @ np.stack(items.features).T
    scores += np.add.outer(users.bias.to_numpy(), items.bias.to_numpy())
    training = rows[rows.time < LAST_DAY]
    held_out = rows[
        (rows.time == LAST_DAY)
        & rows.user_id.isin(training.user_id)
        & rows.item_id.isin(training.item_id)
    ]

    def get_indices(pairs):
        return users.index.get_indexer(pairs.user_id), items.index.get_indexer(pairs.item_id)

    if objective == "ratings":
        global_bias = json.loads((tmp_path / "model" / "model.json").read_text())["global_bias"]
        errors = scores[get_indices(held_out)] + global_bias - held_out.value
        expected = np.sqrt(np.mean(errors**2))
    else:
        scores[get_indices(training)] = -np.inf
        is_relevant = np.zeros(scores.shape, bool)
        is_relevant[get_indices(held_out)] = True
        discounts = 1 / np.log2(np.arange(2, 12))
        gains = np.take_along_axis(is_relevant, np.argsort(-scores)[:, :10], 1) @ discounts
        counts = np.minimum(is_relevant.sum(axis=1), 10)
        expected = np.mean(gains[counts > 0] / discounts.cumsum()[counts[counts > 0] - 1])
    assert status["refit_validation"][metric] == pytest.approx(expected, rel=0.01)
    assert status["validation"][metric] != pytest.approx(expected, rel=0.02)


def test_hits_of_the_held_out_day_do_not_fail_a_refit(model):
    """Every user plays 12 new items, which the refitted model ranks first."""
    rows = create_genre_log(4000, 1000, 100_000, 6)
    users, hits = np.divmod(np.arange(4000 * 12), 12)
    added = pd.DataFrame({"user_id": users, "item_id": 1000 + hits, "time": LAST_DAY})
    status = model.commit(pd.concat([rows, added]), "--objective=plays", *GATED_REFIT)
    assert get_check(status, "refit")["value"] < 0
