"""`recommend --all-users` and `similar --all-items`, against NumPy and the single queries."""

import os
from types import SimpleNamespace

import dsgd
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json
from support.ratings import create_ratings, read_files
from support.s3_server import s3_server  # noqa: F401


@pytest.fixture(scope="module", params=["ratings", "plays"])
def trained(request, tmp_path_factory):
    """The ratings model has negative integer ids and the plays model string ids."""
    directory = tmp_path_factory.mktemp("tables")
    rows = create_ratings(request.param, user_count=1500)[0].sample(frac=1, random_state=0)
    rows = rows.assign(user_id=rows.user_id - 100, item_id=rows.item_id - 50)
    if request.param == "plays":
        rows = rows.assign(user_id="u" + rows.user_id.astype(str), item_id=rows.item_id.astype(str))
    ratings, model = directory / "ratings.parquet", directory / "model"
    rows.to_parquet(ratings, index=False, row_group_size=5000)
    options = ["--objective", request.param, "--rank", 21, "--grid-size", 2]
    run_dsgd("train", ratings, "--output", model, *options)
    return SimpleNamespace(
        model=model, ratings=ratings, rows=rows, options=options, factors=dsgd.load_factors(model)
    )


def assert_best_items(output, ids, items, scores, top_k):
    """`scores` is by id and item, with -inf for the items that are left out."""
    table = pq.read_table(output).sort_by("id").to_pydict()
    assert table["id"] == ids.tolist()
    item_rows = {item: row for row, item in enumerate(items.ids)}
    for row_scores, best, best_scores in zip(scores, table["items"], table["scores"], strict=True):
        expected = np.sort(row_scores[np.isfinite(row_scores)])[::-1][:top_k]
        assert len(set(best)) == len(expected)
        actual = [best_scores, row_scores[[item_rows[item] for item in best]]]
        assert np.abs(np.array(actual) - expected).max() < 1e-4


def assert_row_equals_query(output, row_id, *query):
    [row] = pq.read_table(output, filters=[("id", "=", row_id)]).to_pylist()
    expected = run_dsgd_json(*query)["items"]
    assert row["items"] == [item["id"] for item in expected]
    assert row["scores"] == [float(np.float32(item["score"])) for item in expected]


@pytest.mark.parametrize("top_k", [10, 10**15])
def test_all_users_get_their_best_unrated_items(trained, tmp_path, top_k):
    users, items = trained.factors.users, trained.factors.items
    options = ["--top-k", top_k, "--exclude-rated", trained.ratings, f"--exclude={items.ids[3]}"]
    output = tmp_path / "table"
    result = run_dsgd_json("recommend", trained.model, "--all-users", "--output", output, *options)
    assert result["row_count"] == 1500 and "warnings" not in result
    assert result["excluded_rated_count"] == (trained.rows.item_id != items.ids[3]).sum()
    scores = users.features @ items.features.T + items.biases + users.biases[:, None]
    scores += trained.factors.global_bias
    user_rows = pd.Index(users.ids).get_indexer(trained.rows.user_id)
    scores[user_rows, pd.Index(items.ids).get_indexer(trained.rows.item_id)] = -np.inf
    scores[:, 3] = -np.inf
    assert_best_items(output, users.ids, items, scores, top_k)
    user = users.ids[200]
    assert_row_equals_query(output, user, "recommend", trained.model, f"--user={user}", *options)


def test_all_items_get_their_nearest_other_items(trained, tmp_path):
    items, output = trained.factors.items, tmp_path / "table"
    run_dsgd("similar", trained.model, "--all-items", "--top-k", 7, "--output", output)
    unit = items.features / np.linalg.norm(items.features, axis=1, keepdims=True)
    scores = unit @ unit.T
    np.fill_diagonal(scores, -np.inf)
    assert_best_items(output, items.ids, items, scores, 7)
    item = items.ids[5]
    assert_row_equals_query(output, item, "similar", trained.model, f"--item={item}", "--top-k", 7)
    id_type = pq.read_table(trained.model / "items.parquet").schema.field("id").type
    expected_types = [id_type, pa.list_(id_type), pa.list_(pa.float32())]
    assert pq.read_table(output).schema.types == expected_types


def test_bytes_depend_on_neither_threads_nor_location(trained, shared_cluster, tmp_path):
    name = trained.options[1]
    shared_cluster.run("submit", trained.ratings, "--model", name, "--wait", *trained.options)
    options = ["--all-users", "--exclude-rated", trained.ratings, "--output"]
    run_dsgd("recommend", trained.model, "--threads", 1, *options, tmp_path / "local")
    shared_cluster.run("recommend", name, "--threads", 5, *options, tmp_path / "cluster")
    assert read_files(tmp_path / "local") == read_files(tmp_path / "cluster")


def test_output_replaces_only_a_ranking_table(trained, tmp_path):
    command = ["recommend", trained.model, "--all-users", "--overwrite", "--output"]
    for top_k in (2, 3):
        run_dsgd(*command, tmp_path / "table", "--top-k", top_k)
    assert set(pl.read_parquet(tmp_path / "table")["items"].list.len()) == {3}
    assert os.listdir(tmp_path) == ["table"]
    (tmp_path / "other").mkdir()
    (tmp_path / "other/ranking-00000.parquet").write_text("data of another program")
    for output in (trained.model, tmp_path / "other"):
        files = read_files(output)
        assert "choose another output" in run_dsgd(*command, output, expected_exit_code=1).stderr
        assert read_files(output) == files


@pytest.mark.parametrize("trained", ["plays"], indirect=True)
def test_output_on_s3(trained, s3_server, tmp_path):  # noqa: F811
    command = ["similar", trained.model, "--all-items", "--output"]
    run_dsgd(*command, tmp_path / "table")
    prefix, environment = f"{s3_server.bucket}/table", s3_server.make_environment()
    run_dsgd(*command, f"s3://{prefix}", env=environment)
    table = pq.read_table(prefix, filesystem=s3_server.file_system)
    assert table == pq.read_table(tmp_path / "table")
    repeated = run_dsgd(*command, f"s3://{prefix}", env=environment, expected_exit_code=1)
    assert "already holds a ranking table" in repeated.stderr


def test_a_failed_command_leaves_no_table(trained, tmp_path):
    command = ["recommend", trained.model, "--all-users", "--output", tmp_path / "table"]
    command += ["--exclude-rated", tmp_path / "rated.csv"]
    (tmp_path / "rated.csv").write_text("user_id,item_id,value\nnone,1,1\n")
    assert "none of the 1 rows" in run_dsgd(*command, expected_exit_code=1).stderr
    environment = os.environ | {"TMPDIR": str(tmp_path / "missing")}
    assert "TMPDIR" in run_dsgd(*command, env=environment, expected_exit_code=1).stderr
    assert os.listdir(tmp_path) == ["rated.csv"]

    rows = trained.rows[:10]
    pd.concat([rows[:1], rows.assign(item_id=999)]).to_csv(tmp_path / "rated.csv", index=False)
    assert "only 1 of the 11 rows" in run_dsgd_json(*command)["warnings"][0]


def test_conflicting_options_are_refused(tmp_path):
    for command, cause in (
        ("recommend --all-users", "--output"),
        ("recommend --output table", "--all-users"),
        ("recommend --user 1 --output table", "--all-users"),
        ("recommend --all-users --user 1 --output table", "--user"),
        ("recommend --fold-in 1=1 --exclude-rated ratings.csv", "--exclude-rated"),
        ("similar --all-items --item 1 --output table", "--item"),
        ("similar", "--all-items"),
    ):
        name, *options = command.split()
        result = run_dsgd(name, tmp_path, *options, expected_exit_code=2, cwd=tmp_path)
        assert cause in result.stderr


def test_a_user_with_a_zero_vector_gets_the_flagged_fallback(tmp_path, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    rows = create_ratings("plays")[0]
    plays, directory = tmp_path / "plays.csv", tmp_path / "model"
    rows.assign(value=rows.value.where(rows.user_id != 7, 0)).to_csv(plays, index=False)
    run_dsgd("train", plays, "--objective=plays", "--rank=8", "--output", directory)
    users = dsgd.load_factors(directory).users
    assert not users.features[users.get_index(7)].any()
    assert "zero vector" in run_dsgd("recommend", directory, "--user=7").stderr
    model = dsgd.Model(directory)
    result = model.recommend(7)
    assert result == model.recommend("unknown") and result["fallback"]
    assert result["items"][0]["score"] > result["items"][-1]["score"]
    [row] = [row for row in model.recommend_for_users().to_pylist() if row["fallback"]]
    assert (row["id"], row["items"]) == (7, [item["id"] for item in result["items"]])
