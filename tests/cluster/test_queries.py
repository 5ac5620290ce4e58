"""`recommend`, `similar` and `evaluate` on a model directory, against NumPy."""

import json
import shutil
from types import SimpleNamespace

import dsgd
import numpy as np
import pandas as pd
import pytest
from dsgd._checksums import compute_metadata_checksum
from support.local_cluster import run_dsgd, run_dsgd_json
from support.ratings import create_ratings


@pytest.fixture(scope="module", params=["ratings", "plays"])
def trained(request, tmp_path_factory):
    """The ratings model has integer ids and the plays model string ids."""
    directory = tmp_path_factory.mktemp("queries")
    train, test = create_ratings(request.param)
    if request.param == "plays":
        train, test = (frame.astype({"item_id": str}) for frame in (train, test))
    train.to_parquet(directory / "train.parquet", index=False)
    test.to_parquet(directory / "test.parquet", index=False)
    path = directory / "model"
    options = ["--objective", request.param, "--rank", 21]
    run_dsgd("train", directory / "train.parquet", "--output", path, *options)
    factors = dsgd.load_factors(path)
    users, items = factors.users, factors.items
    scores = users.features @ items.features.T + items.biases + users.biases[:, None]
    scores += factors.global_bias
    return SimpleNamespace(
        objective=request.param, path=path, train=train, test=test, factors=factors, scores=scores
    )


def assert_top_items(result, item_ids, scores, top_k, excluded_ids=()):
    expected = pd.Series(scores, item_ids).drop(list(excluded_ids))
    actual_scores = [item["score"] for item in result["items"]]
    assert actual_scores == pytest.approx(expected.nlargest(top_k).tolist(), abs=1e-4)
    actual_ids = [item["id"] for item in result["items"]]
    assert expected[actual_ids].tolist() == pytest.approx(actual_scores, abs=1e-4)
    assert len(set(actual_ids)) == min(top_k, len(expected))


@pytest.mark.parametrize("top_k", [1, 10, 10**15])
def test_recommend_returns_the_best_eligible_items(trained, top_k):
    rated = trained.train[trained.train.user_id == 7].item_id.tolist()
    item_ids = trained.factors.items.ids
    best = item_ids[np.argsort(-trained.scores[7])[:3]].tolist()
    options = ["--exclude-rated", trained.path.parent / "train.parquet", "--exclude", *best, 10**6]
    result = run_dsgd_json("recommend", trained.path, "--user", 7, "--top-k", top_k, *options)
    assert not result["fallback"]
    assert_top_items(result, item_ids, trained.scores[7], top_k, {*rated, *best})


def test_unknown_ids_get_the_flagged_mean_ranking(trained):
    for command in ("recommend --user 007", "similar --item none", "recommend --fold-in none=1"):
        name, *options = command.split()
        result = run_dsgd_json(name, trained.path, *options)
        assert result["fallback"]
        assert_top_items(result, trained.factors.items.ids, trained.scores.mean(axis=0), 10)


def test_similar_ranks_by_cosine(trained):
    items = trained.factors.items
    unit = items.features / np.linalg.norm(items.features, axis=1, keepdims=True)
    result = run_dsgd_json("similar", trained.path, "--item", items.ids[5], "--top-k", 500)
    assert_top_items(result, items.ids, unit @ unit[5], 500, [items.ids[5]])


def test_fold_in_approximates_the_trained_user(trained):
    rows = trained.train[trained.train.user_id == 7]
    pairs = [f"{item}={value}" for item, value in zip(rows.item_id, rows.value, strict=True)]
    result = run_dsgd_json("recommend", trained.path, "--fold-in", *pairs, "none=1")
    assert result["unknown_items"] == ["none"] and not result["fallback"]
    items, user = trained.factors.items, result["user"]
    scores = items.features @ user["features"] + items.biases + user["bias"]
    scores += trained.factors.global_bias
    assert_top_items(result, items.ids, scores, 10, rows.item_id)
    assert np.linalg.norm(scores - trained.scores[7]) < 0.3 * np.linalg.norm(
        trained.scores.mean(axis=0) - trained.scores[7]
    )


@pytest.mark.parametrize("trained", ["plays"], indirect=True)
def test_fold_in_uses_the_confidence_exponent_of_the_model(trained, tmp_path):
    def compute_features(model, plays):
        return run_dsgd_json("recommend", model, "--fold-in", f"3={plays}")["user"]["features"]

    path = shutil.copytree(trained.path, tmp_path / "model") / "model.json"
    metadata = json.loads(path.read_text())
    del metadata["fold_in"]["confidence_exponent"]
    metadata["checksum"] = compute_metadata_checksum(json.dumps(metadata).encode())
    path.write_text(json.dumps(metadata))
    expected = compute_features(trained.path, np.expm1(4))
    assert compute_features(path.parent, np.expm1(2)) == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize("trained", ["plays"], indirect=True)
def test_fold_in_solves_the_documented_problem(trained):
    metadata = json.loads((trained.path / "model.json").read_text())
    weights, items = metadata["fold_in"], trained.factors.items
    item = items.features[3]
    penalty = weights["unobserved_weight"] * items.features.T @ items.features
    penalty += weights["regularization"] * np.eye(len(item))
    weight = weights["confidence_scale"] * np.log1p(2) ** weights["confidence_exponent"]
    target = item + weights["prior_plays"] * np.array(metadata["mean_item"])
    expected = np.linalg.solve(penalty + weight * np.outer(item, item), weight * target)
    result = run_dsgd_json("recommend", trained.path, "--fold-in", f"{items.ids[3]}=2")
    assert result["user"]["features"] == pytest.approx(expected, abs=1e-4)


def test_fold_in_merges_repeated_items(trained):
    merged = "3=6" if trained.objective == "plays" else "3=3"
    assert run_dsgd_json("recommend", trained.path, "--fold-in", "3=2", "3=4") == run_dsgd_json(
        "recommend", trained.path, "--fold-in", merged
    )


def test_ties_are_ordered_by_id(trained, tmp_path):
    if trained.objective == "plays":  # Items without plays all score 0.
        tied_ids, rows = ["1", "10", "100", "101", "2"], trained.train
        plays, model = tmp_path / "plays.parquet", tmp_path / "model"
        rows = rows.assign(value=rows.value.mask(rows.item_id.isin(tied_ids), 0))
        rows.to_parquet(plays, index=False)
        run_dsgd("train", plays, "--objective=plays", "--rank=8", "--output", model)
        result = run_dsgd_json("recommend", model, "--fold-in", "0=0", "--top-k", 200)
        assert result["fallback"]
        assert [item["id"] for item in result["items"] if item["score"] == 0] == tied_ids
    query = ["recommend", trained.path, "--user", 1, "--top-k", 150, "--threads"]
    assert run_dsgd_json(*query, 1) == run_dsgd_json(*query, 7)


def compute_ranking_metrics(trained, scores, top_k):
    item_ids = trained.factors.items.ids
    discounts = 1 / np.log2(np.arange(top_k) + 2)
    metrics = []
    for user, relevant in trained.test.groupby("user_id").item_id:
        ranking = item_ids[np.argsort(-scores[user], kind="stable")]
        rated = trained.train.item_id[trained.train.user_id == user].tolist()
        hits = np.isin(ranking[~np.isin(ranking, rated)][:top_k], relevant.tolist())
        ndcg = discounts[hits].sum() / discounts[: len(relevant)].sum()
        metrics.append([ndcg, hits.sum() / len(relevant)])
    return np.mean(metrics, axis=0)


def test_evaluate_agrees_with_numpy(trained, tmp_path):
    (tmp_path / "unknown.csv").write_text("user_id,item_id,value\n9999,1,1\n")
    inputs = ["--train", trained.path.parent / "train.parquet", "--test"]
    inputs += [trained.path.parent / "test.parquet", tmp_path / "unknown.csv"]
    result = run_dsgd_json("evaluate", trained.path, *inputs, "--top-k", 7, 30)
    assert (result["test_row_count"], result["skipped_test_row_count"]) == (len(trained.test), 1)
    items, test = trained.factors.items, trained.test
    errors = trained.scores[test.user_id, [items.get_index(i) for i in test.item_id]] - test.value
    assert result["rmse"] == pytest.approx(np.sqrt(np.mean(errors**2)), rel=1e-5)
    counts = trained.train.item_id.value_counts()[items.ids].to_numpy()
    for prefix, scores in (("", trained.scores), ("popularity_", np.tile(counts, (300, 1)))):
        for top_k in (7, 30):
            actual = [result[f"{prefix}{name}_at_{top_k}"] for name in ("ndcg", "recall")]
            assert actual == pytest.approx(
                compute_ranking_metrics(trained, scores, top_k), abs=1e-4
            )
    sample = ["evaluate", trained.path, *inputs, "--sample-users", 150, "--threads"]
    assert run_dsgd_json(*sample, 1) == run_dsgd_json(*sample, 5)
    assert run_dsgd_json(*sample, 1)["ranked_user_count"] == 150


def test_evaluate_leaves_out_training_pairs_and_zero_plays(trained, tmp_path):
    train_path = trained.path.parent / "train.parquet"
    command = ["evaluate", trained.path, "--train", train_path, "--test"]
    expected = run_dsgd_json(*command, trained.path.parent / "test.parquet")
    assert expected["overlapping_test_pair_count"] == 0
    ignored = [trained.train[:500], trained.train[:100]]
    if trained.objective == "plays":
        pairs = pd.concat([trained.train, trained.test])
        unplayed = sorted(set(pairs.item_id) - set(pairs.item_id[pairs.user_id == 7]))
        ignored.append(pd.DataFrame({"user_id": 7, "item_id": unplayed, "value": 0}))
    pd.concat([trained.test, *ignored]).to_parquet(tmp_path / "test.parquet", index=False)
    result = run_dsgd_json(*command, tmp_path / "test.parquet")
    assert result == expected | {"overlapping_test_pair_count": 500}
    assert "also training pairs" in run_dsgd(*command, train_path, expected_exit_code=1).stderr


def test_validation_leaves_out_training_pairs_and_zero_plays(tmp_path):
    (tmp_path / "train.csv").write_text("1,a,4\n1,b,2\n2,a,5\n2,c,3\n3,d,1\n")
    (tmp_path / "test.csv").write_text("1,a,4\n2,c,3\n2,c,1\n3,a,2\n1,d,0\n")
    command = ["train", tmp_path / "train.csv", "--validation", tmp_path / "test.csv"]
    for objective, expected_count in (("ratings", 2), ("plays", 1)):
        status = run_dsgd_json(
            *command, "--objective", objective, "--output", tmp_path / "model", "--overwrite"
        )
        assert status["dataset"]["overlapping_validation_pair_count"] == 2
        assert status["dataset"]["validation_count"] == expected_count


def test_an_input_that_excludes_nothing_is_reported(tmp_path):
    ratings = tmp_path / "item_first.csv"
    ratings.write_text("70,1,4\n71,1,2\n70,2,5\n72,2,3\n73,3,1\n")
    columns = ["--user-column", 1, "--item-column", 0, "--value-column", 2]
    run_dsgd("train", ratings, *columns, "--output", tmp_path / "model")
    command = ["recommend", tmp_path / "model", "--exclude-rated", ratings, "--user"]
    assert "has user 1 " in run_dsgd(*command, 1, expected_exit_code=1).stderr
    result = run_dsgd_json(*command, 1, *columns)
    assert sorted(item["id"] for item in result["items"]) == [72, 73]
    assert result["excluded_rated_count"] == 2 and "warnings" not in result
    assert "has user 9 " in run_dsgd_json(*command, 9, *columns)["warnings"][0]
    (tmp_path / "test.csv").write_text("1,72,3\n")
    command = ["evaluate", tmp_path / "model", "--train", ratings, "--test", tmp_path / "test.csv"]
    assert "no row of the --train" in run_dsgd(*command, expected_exit_code=1).stderr


def test_exclude_file_adds_to_the_excluded_ids(trained, tmp_path):
    (tmp_path / "ids.txt").write_bytes(b"\xef\xbb\xbf3\r\n\r\n4\r\n5")
    command = ["recommend", trained.path, "--user", 1, "--top-k", 200]
    result = run_dsgd_json(*command, "--exclude-file", tmp_path / "ids.txt", "--exclude", 6)
    assert result == run_dsgd_json(*command, "--exclude", 3, 4, 5, 6)
    missing = run_dsgd(*command, "--exclude-file", tmp_path / "none", expected_exit_code=2)
    assert "cannot read" in missing.stderr


def test_only_a_ratings_model_is_evaluated_without_training_rows(trained):
    command = ["evaluate", trained.path, "--test", trained.path.parent / "test.parquet"]
    if trained.objective == "plays":
        assert "needs --train" in run_dsgd(*command, expected_exit_code=2).stderr
        return
    result = run_dsgd_json(*command)
    full_result = run_dsgd_json(*command, "--train", trained.path.parent / "train.parquet")
    assert "rmse" in result and "ndcg_at_10" not in result
    assert result.items() <= full_result.items()


def test_bad_queries_name_the_cause(trained, tmp_path):
    for options, cause in (
        ([], "--user"),
        (["--user", 1, "--top-k", 0], "--top-k"),
        (["--fold-in", "1=nan"], "1=nan"),
    ):
        assert cause in run_dsgd("recommend", trained.path, *options, expected_exit_code=2).stderr
    assert (
        "no model in" in run_dsgd("recommend", tmp_path, "--user", 1, expected_exit_code=1).stderr
    )
