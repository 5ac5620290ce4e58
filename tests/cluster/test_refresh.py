"""`dsgd refresh`, against least squares in NumPy, and `--refresh` in queries."""

import dsgd
import numpy as np
import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json
from support.ratings import create_ratings, read_files
from support.s3_server import s3_server  # noqa: F401

# Users and items of one residue modulo 5 belong together. The rank is no multiple of a vector.
JOB = ["--objective=plays", "--rank=12", "--epochs=8", "--grid-size=5"]
USER_COUNT, ITEM_COUNT = 2000, 600
PLAYS = create_ratings("plays", USER_COUNT + 100, ITEM_COUNT + 10)[0]
IS_NEW = (PLAYS.user_id >= USER_COUNT) | (PLAYS.item_id >= ITEM_COUNT)
HISTORY = PLAYS[~IS_NEW]
# User 0 turns to the items of residue 1, and user 5000 has played only a new item.
EVENTS = pd.concat(
    [
        PLAYS[IS_NEW],
        pd.DataFrame({"user_id": 0, "item_id": range(1, 400, 5), "value": 9}),
        pd.DataFrame({"user_id": [5000], "item_id": ITEM_COUNT + 2, "value": 3}),
    ]
)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("refresh")
    HISTORY.to_parquet(path / "history", index=False)
    EVENTS.to_parquet(path / "events", index=False)
    # A warm start rotates the model out of the eigenbasis of its items.
    run_dsgd("train", path / "history", *JOB, "--seed=1", "--output", path / "first")
    options = ["--warm-start", path / "first", "--output", path / "model"]
    run_dsgd("train", path / "history", *JOB, *options)
    run_dsgd("refresh", path / "model", path / "events", "--output", path / "refresh")
    return path


@pytest.fixture(autouse=True)
def select_binary(monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))


def read_rows(directory, side):
    table = pd.read_parquet(directory / f"{side}.parquet")
    assert table.id.is_unique
    return dict(zip(table.id, table.features, strict=True))


def refresh_model(directory, events, output, *options, **run_options):
    path = output.with_name("events.parquet")
    events.to_parquet(path, index=False)
    arguments = ["refresh", directory / "model", path, "--output", output, *options]
    return run_dsgd(*arguments, **run_options)


def compute_cosine(left, right):
    return left @ right / np.linalg.norm(left) / np.linalg.norm(right)


def count_residue(result, residue):
    return sum(item["id"] % 5 == residue for item in result["items"])


def test_the_output_has_only_the_new_and_changed_rows(directory, tmp_path):
    model = dsgd.Model(directory / "model")
    summary = model.write_refresh(EVENTS, tmp_path / "refresh")
    factors = dsgd.load_factors(tmp_path / "refresh")
    assert set(factors.users.ids) == set(EVENTS.user_id)
    assert list(factors.items.ids) == list(range(ITEM_COUNT, ITEM_COUNT + 10))
    counts = [summary[f"{name}_count"] for name in ("event", "user", "new_user", "new_item")]
    assert counts == [len(EVENTS), EVENTS.user_id.nunique(), 101, 10]
    assert summary["model_digest"] == dsgd.load_factors(directory / "model").metadata["digest"]


def step_users(factors, events, event_weight):
    """Return the minimum of each user's loss around the shrunken old row, for known items."""
    weights, dataset = factors.metadata["fold_in"], factors.metadata["dataset"]
    items = factors.items.features.astype(float)
    penalty = weights["unobserved_weight"] * items.T @ items + weights["regularization"] * np.eye(
        12
    )
    prior = weights["prior_plays"] * np.array(factors.metadata["mean_item"][:12])
    rows = {}
    for user, pairs in events.groupby("user_id"):
        old_root = dataset["mean_sqrt_user_ratings"] / event_weight * (user < USER_COUNT)
        root = np.sqrt(old_root**2 + len(pairs))
        old_row = factors.users.features[min(user, USER_COUNT - 1)] * old_root / root
        played = items[np.searchsorted(factors.items.ids, pairs.item_id)]
        confidences = weights["confidence_scale"] * np.sqrt(np.log1p(pairs.value.to_numpy()))
        matrix = root * penalty + (played.T * confidences) @ played
        vector = (
            root * penalty @ old_row + confidences @ played + prior * confidences.sum() / root**2
        )
        rows[user] = np.linalg.solve(matrix, vector)
    return rows


@pytest.mark.parametrize("event_weight", [1, 3])
def test_users_are_close_to_their_least_squares_solution(directory, tmp_path, event_weight):
    old_users = HISTORY[HISTORY.user_id < 300].groupby("user_id").head(5)
    events = pd.concat([EVENTS, old_users.assign(user_id=old_users.user_id + 1)])
    events = events[events.item_id < ITEM_COUNT]
    refresh_model(directory, events, tmp_path / "refresh", "--event-weight", event_weight)
    rows = read_rows(tmp_path / "refresh", "users")
    expected = step_users(dsgd.load_factors(directory / "model"), events, event_weight)
    assert rows.keys() == expected.keys() and not read_rows(tmp_path / "refresh", "items")
    errors = [
        np.linalg.norm(rows[user] - row) / np.linalg.norm(row) for user, row in expected.items()
    ]
    assert np.median(errors) < 0.05 and max(errors) < 0.25


def test_new_items_score_as_after_a_retraining(directory, tmp_path):
    inputs = [directory / "history", directory / "events", "--warm-start", directory / "model"]
    run_dsgd("train", *inputs, *JOB, "--output", tmp_path / "retrained")
    users, retrained_users = (
        dsgd.load_factors(path).users.features[:USER_COUNT]
        for path in (directory / "model", tmp_path / "retrained")
    )
    retrained_items = read_rows(tmp_path / "retrained", "items")
    for item, row in read_rows(directory / "refresh", "items").items():
        scores, expected_scores = users @ row, retrained_users @ retrained_items[item]
        assert compute_cosine(scores, expected_scores) > 0.95
        assert np.linalg.norm(scores) == pytest.approx(np.linalg.norm(expected_scores), rel=0.25)


def test_queries_apply_the_refresh(directory):
    stale = dsgd.Model(directory / "model")
    fresh = dsgd.Model(directory / "model", refresh=directory / "refresh")
    assert count_residue(stale.recommend(0), 0) == count_residue(fresh.recommend(0), 1) == 10
    assert stale.recommend(USER_COUNT + 3)["fallback"]
    assert count_residue(fresh.recommend(USER_COUNT + 3), 3) == 10
    assert count_residue(fresh.recommend(5000), 2) == 10
    assert count_residue(fresh.find_similar_items(ITEM_COUNT + 4), 4) == 10

    users, items = (
        read_rows(directory / "model", side) | read_rows(directory / "refresh", side)
        for side in ("users", "items")
    )
    table = fresh.recommend_for_users(top_k=20).to_pandas()
    assert list(table.id) == sorted(users)
    matrix = np.stack([items[item] for item in range(ITEM_COUNT + 10)])
    for row in table.itertuples():
        scores = matrix @ users[row.id]
        assert scores[row.items] == pytest.approx(np.sort(scores)[::-1][:20], abs=1e-6)
    assert table["items"].explode().max() >= ITEM_COUNT


@pytest.mark.parametrize("thread_count", [1, 5])
def test_the_rows_depend_on_neither_threads_nor_files(directory, tmp_path, thread_count):
    # One row per play, in another order and format.
    plays = EVENTS.iloc[np.repeat(np.arange(len(EVENTS)), EVENTS.value)].drop(columns="value")
    (tmp_path / "log").mkdir()
    for index in range(3):
        part = plays.sample(frac=1, random_state=thread_count)[index::3]
        part.to_csv(tmp_path / f"log/{index}.csv", index=False, sep=";")
    options = ["--threads", thread_count, "--output", tmp_path / "refresh"]
    run_dsgd("refresh", directory / "model", tmp_path / "log", *options)
    for table in ("users.parquet", "items.parquet"):
        assert read_files(tmp_path / "refresh" / table) == read_files(directory / "refresh" / table)


def test_a_version_on_a_cluster_gives_the_same_rows(directory, shared_cluster, tmp_path):
    shared_cluster.run("model", "import", "m", directory / "model")
    output = tmp_path / "refresh"
    summary = shared_cluster.run_json("refresh", "m", directory / "events", "--output", output)
    assert summary["version"] == 1 and read_files(output) == read_files(directory / "refresh")
    model = dsgd.Cluster(shared_cluster.cluster_file).get_model("m", refresh=output)
    assert (
        model.recommend(0)["items"]
        == dsgd.Model(directory / "model", refresh=output).recommend(0)["items"]
    )
    result = shared_cluster.run("model", "import", "m", output, expected_exit_code=1)
    assert "holds only the rows of a refresh" in result.stderr


def test_a_refresh_on_s3(directory, s3_server):  # noqa: F811
    location, environment = f"s3://{s3_server.bucket}/refresh", s3_server.make_environment()
    arguments = ["refresh", directory / "model", directory / "events", "--output", location]
    run_dsgd(*arguments, env=environment)
    query = ["recommend", directory / "model", "--user=0", "--refresh"]
    expected = run_dsgd_json(*query, directory / "refresh")
    assert run_dsgd_json(*query, location, env=environment) == expected


def test_input_options_select_the_events(directory, tmp_path):
    rare = pd.DataFrame({"user_id": [1, 7000], "item_id": [7000, 1], "value": 1})
    events = pd.concat([EVENTS.assign(day="2027-02-01"), rare.assign(day="2027-02-01")])
    events = pd.concat([events, HISTORY.assign(day="2027-01-31")])
    options = [
        "--time-column=day",
        "--since=2027-02-01",
        "--min-user-pairs=2",
        "--min-item-pairs=2",
    ]
    refresh_model(directory, events, tmp_path / "refresh", *options)
    # The minimum applies only to new ids.
    assert set(read_rows(tmp_path / "refresh", "users")) == {*EVENTS.user_id, 1} - {5000}
    assert set(read_rows(tmp_path / "refresh", "items")) == set(range(ITEM_COUNT, ITEM_COUNT + 10))


def test_all_events_may_be_dislikes(directory, tmp_path):
    dislikes = pd.DataFrame({"user_id": [1, 2], "item_id": [6, 7], "value": -1})
    refresh_model(directory, dislikes, tmp_path / "alone")
    play = pd.DataFrame({"user_id": [3], "item_id": 8, "value": 1})
    refresh_model(directory, pd.concat([dislikes, play]), tmp_path / "beside")
    alone, beside = (read_rows(tmp_path / name, "users") for name in ("alone", "beside"))
    assert set(alone) == {1, 2}
    assert all(np.array_equal(row, beside[user]) for user, row in alone.items())


def test_a_text_id_widens_the_output(directory, tmp_path):
    events = pd.DataFrame({"user_id": ["0", "guest"], "item_id": [1, 3], "value": 1})
    result = refresh_model(directory, events, tmp_path / "refresh")
    assert 'the new id "guest" does not fit' in result.stderr
    assert set(read_rows(tmp_path / "refresh", "users")) == {"0", "guest"}
    model = dsgd.Model(directory / "model", refresh=tmp_path / "refresh")
    table = model.recommend_for_users(["guest", 7])
    assert table["id"].to_pylist() == ["guest", "7"] and not any(table["fallback"].to_pylist())


def test_mistakes_are_refused_and_lose_nothing(directory, tmp_path):
    model, refresh, output = directory / "model", directory / "refresh", tmp_path / "output"
    files = read_files(model)
    run_dsgd("train", directory / "history", "--rank=4", "--output", tmp_path / "ratings")
    (EVENTS + 10_000).to_parquet(tmp_path / "unknown", index=False)
    events = directory / "events"
    for arguments, message in [
        (["refresh", model, events, "--output", model, "--overwrite"], "holds a model"),
        (["refresh", model, events, "--output", refresh], "already exists"),
        (["refresh", refresh, events, "--output", output], "holds only the rows of a refresh"),
        (["refresh", model, tmp_path / "unknown", "--output", output], "no user and no item"),
        (["refresh", tmp_path / "ratings", events, "--output", output], "needs a model of plays"),
        (["recommend", refresh, "--user=0"], "pass this as --refresh"),
        (["recommend", model, "--user=0", "--refresh", model], "is not an output of"),
        (["recommend", directory / "first", "--user=0", "--refresh", refresh], "belongs to the"),
    ]:
        assert message in run_dsgd(*arguments, expected_exit_code=1).stderr
    assert read_files(model) == files and not output.exists()

    assert "no item of the input" in refresh_model(directory, EVENTS[:50], output).stderr
    refresh_model(directory, EVENTS, output, "--overwrite")
    assert read_files(output) == read_files(refresh)
