"""The figures of groups and slices equal an independent computation, in a job and in evaluate."""

import numpy as np
import pandas as pd
import pytest
from support.gate_jobs import create_genre_log
from support.local_cluster import run_dsgd, run_dsgd_json
from support.markets import create_groups, create_market_log, format_day, list_night_options

LAST_DAY = 14
WINDOW = list_night_options(LAST_DAY, 15)
DISCOUNTS = 1 / np.log2(np.arange(10) + 2)


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    directory = tmp_path_factory.mktemp("report")
    groups = create_groups({"BR": 500, "JP": 200, "IS": 40, "no group": 100})
    rows = create_market_log(groups, LAST_DAY + 1)
    # New items of a single user, and old ones whose only user has come back.
    rows = pd.concat([rows, rows[:300].assign(item_id=np.arange(300) % 150 + 90_000)])
    rows.to_parquet(directory / "log", index=False)
    groups = groups[groups.group != "no group"]
    groups.to_parquet(directory / "groups", index=False)
    return directory, rows, groups.set_index("user_id").group


def read_factors(model, side):
    table = pd.read_parquet(model / side).set_index("id").sort_index()
    return table.index, np.stack(table.features).astype(float), table.bias.to_numpy(float)


def compute_scores(model):
    users, user_features, user_biases = read_factors(model, "users.parquet")
    items, item_features, item_biases = read_factors(model, "items.parquet")
    scores = user_features @ item_features.T + user_biases[:, None] + item_biases
    return pd.DataFrame(scores, users, items)


def split_rows(rows):
    """Returns the training rows, and the held-out rows of new pairs with known ids."""
    train = rows[rows.time < format_day(LAST_DAY)]
    test = rows[rows.time >= format_day(LAST_DAY)]
    test = test[test.user_id.isin(train.user_id) & test.item_id.isin(train.item_id)]
    keys = ["user_id", "item_id"]
    return train, test[~test.set_index(keys).index.isin(train.set_index(keys).index)]


def average_rankings(rankings, relevant_items):
    ndcgs, recalls = [], []
    for user, items in relevant_items.items():
        hits = np.isin(rankings[user], list(items))
        ndcgs.append(DISCOUNTS[: len(hits)] @ hits[:10] / DISCOUNTS[: len(items)].sum())
        recalls.append(hits[:20].sum() / len(items))
    return {"ndcg_at_10": np.mean(ndcgs), "recall_at_20": np.mean(recalls)}, np.array(ndcgs)


def compute_chart(pairs):
    counts = pairs.groupby("item_id").is_recent.agg(["sum", "size"])
    return sorted(counts.index, key=lambda item: (*-counts.loc[item], str(item)))


def assert_metrics(actual, expected):
    assert {name: actual[name] for name in expected} == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("options", [[], ["--half-life=5d", "--min-item-pairs=3", "--grid-size=7"]])
def test_figures_of_plays(data, tmp_path, options):
    directory, rows, groups = data
    inputs = [*WINDOW, "--user-groups", directory / "groups"]
    job = [directory / "log", *inputs, *options, "--objective=plays", "--rank=8"]
    status = run_dsgd_json("train", *job, "--output", tmp_path)
    evaluation = run_dsgd_json("evaluate", tmp_path, "--test", directory / "log", *inputs)

    scores = compute_scores(tmp_path)
    train, test = split_rows(rows[rows.item_id.isin(scores.columns)])
    pairs = train.groupby(["user_id", "item_id"], as_index=False).time.min()
    pairs["is_recent"] = pairs.time >= format_day(LAST_DAY - 7)
    known = pairs.groupby("user_id").item_id.agg(set)
    relevant = test.groupby("user_id").item_id.agg(set)
    charts = dict(list(pairs.groupby(pairs.user_id.map(groups).fillna(""))))
    charts = {name: compute_chart(group_pairs) for name, group_pairs in charts.items()}
    rankings, baselines = {}, {}
    for user in relevant.index:
        rankings[user] = scores.loc[user].drop(list(known[user])).nlargest(20).index
        baselines[user] = [item for item in charts[groups.get(user, "")] if item not in known[user]]
    pair_counts = known[relevant.index].map(len)
    max_light_pairs = np.quantile(pair_counts, 0.25, method="lower")
    is_new_item = pairs.groupby("item_id").is_recent.all()
    slices = {
        "light_users": relevant[pair_counts <= max_light_pairs],
        "new_items": test[test.item_id.map(is_new_item)].groupby("user_id").item_id.agg(set),
    }
    recommended = {item for ranking in rankings.values() for item in ranking[:10]}

    for result in (status, evaluation):
        assert_metrics(result["recent_popularity"], average_rankings(baselines, relevant)[0])
        assert result["catalog_coverage"] == pytest.approx(len(recommended) / len(scores.columns))
        assert result["max_light_user_pairs"] == max_light_pairs
        for name, items in slices.items():
            assert result[name]["user_count"] == len(items) < len(relevant)
            assert_metrics(result[name]["validation"], average_rankings(rankings, items)[0])
        assert [group["name"] for group in result["groups"]] == ["BR", "IS", "JP"]
        for group in result["groups"]:
            users = groups.index[groups == group["name"]]
            items = relevant[relevant.index.isin(users)]
            expected, ndcgs = average_rankings(rankings, items)
            assert group["user_count"] == known.index.isin(users).sum()
            assert group["validation_user_count"] == len(items)
            assert_metrics(group["validation"], expected)
            assert_metrics(group["recent_popularity"], average_rankings(baselines, items)[0])
            expected_error = ndcgs.std(ddof=1) / len(ndcgs) ** 0.5
            assert group["standard_error"] == pytest.approx(expected_error, rel=1e-4)
    newest_users = rows.user_id[rows.time >= format_day(LAST_DAY)].drop_duplicates()
    for group in status["groups"]:
        assert group["training_count"] == (pairs.user_id.map(groups) == group["name"]).sum()
        assert group["newest_user_count"] == (newest_users.map(groups) == group["name"]).sum()


def test_rmse_of_groups(data, tmp_path):
    directory, rows, groups = data
    rows = rows.drop_duplicates(["user_id", "item_id"])
    rows.to_parquet(tmp_path / "log", index=False)
    inputs = [tmp_path / "log", *WINDOW, "--user-groups", directory / "groups"]
    model = tmp_path / "model"
    status = run_dsgd_json("train", *inputs, "--rank=8", "--output", model)
    evaluation = run_dsgd_json("evaluate", model, "--test", *inputs)
    test = split_rows(rows)[1]
    scores = compute_scores(model).stack()[pd.MultiIndex.from_frame(test[["user_id", "item_id"]])]
    global_bias = pd.read_json(model / "model.json", typ="series").global_bias
    errors = (scores.to_numpy() + global_bias - test.value) ** 2
    for result in (status, evaluation):
        assert len(result["groups"]) == 3
        for group in result["groups"]:
            is_member = test.user_id.map(groups) == group["name"]
            user_count, rmse = test.user_id[is_member].nunique(), errors[is_member].mean() ** 0.5
            assert group["validation_user_count"] == user_count
            assert group["validation"] == pytest.approx({"rmse": rmse}, rel=1e-4)
            expected_error = errors[is_member].std(ddof=0) / (user_count - 1) ** 0.5 / (2 * rmse)
            assert group["standard_error"] == pytest.approx(expected_error, rel=1e-3)


def test_a_job_without_groups_or_times_prints_the_slices(tmp_path):
    job = ["synthetic:ratings=30000", "--objective=plays", "--rank=4", "--validation-fraction=0.1"]
    text = run_dsgd("train", *job, "--output", tmp_path).stdout
    for name in ("catalog_coverage", "light_users", "new_items", "recent_popularity"):
        assert f"\n{name} " in text
    assert "GROUP" not in text


def test_a_metric_that_peaks_early_gets_a_warning(tmp_path):
    """Later epochs learn the genres, which predict only the first set of held-out rows."""
    rows = create_genre_log(4000, 1000, 120_000, 1)
    rows[20_000:].to_parquet(tmp_path / "training")
    held_out = rows[:20_000]
    held_out.to_parquet(tmp_path / "same")
    held_out.assign(item_id=held_out.item_id.to_numpy()[::-1]).to_parquet(tmp_path / "changed")

    def list_peak_warnings(name, *options):
        job = [tmp_path / "training", "--objective=plays", "--rank=32", "--epochs=8", *options]
        job += ["--validation", tmp_path / name, "--output", tmp_path / "model", "--overwrite"]
        return [text for text in run_dsgd_json("train", *job)["warnings"] if "peaked" in text]

    (warning,) = list_peak_warnings("changed")
    assert "peaked in epoch 2 of 8" in warning
    assert not list_peak_warnings("changed", "--early-stopping=2")
    assert not list_peak_warnings("same")


def test_a_dislike_removes_a_played_pair_from_the_chart_of_evaluate(tmp_path):
    plays, dislikes = ["user_id,item_id,day"], ["user_id,item_id,rating,day"]
    for user in range(200):
        plays += [f"{user},{(user + step) % 30},2027-01-0{1 + step // 5}" for step in range(6)]
        for item in range(100, 115) if user % 2 else ():
            plays.append(f"{user},{item},2027-01-01")
            dislikes.append(f"{user},{item},-1,2027-01-01")
    for name, lines in (("plays.csv", plays), ("dislikes.csv", dislikes)):
        (tmp_path / name).write_text("\n".join(lines))
    options = [tmp_path / "plays.csv", "--with-ratings", tmp_path / "dislikes.csv"]
    options += ["--time-column=day", "--validation-after=2027-01-02"]
    model = tmp_path / "model"
    status = run_dsgd_json("train", *options, "--objective=plays", "--rank=4", "--output", model)
    metrics = run_dsgd_json("evaluate", model, "--test", *options)
    assert metrics["recent_popularity"]["ndcg_at_10"] == pytest.approx(
        status["recent_popularity"]["ndcg_at_10"]
    )
