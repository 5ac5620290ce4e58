"""Outliers, constant values and models that are worse than their baseline."""

import json

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("values") / "data"
    run_dsgd("generate", "--ratings", 100_000, "--output", directory)
    return directory


def write_values(data_directory, path, transform):
    rows = pd.read_parquet(data_directory / "train")
    rows.assign(value=transform(rows.value.to_numpy().copy())).to_parquet(path)
    return path


@pytest.mark.parametrize(
    ("count", "outlier"), [(1, 9999), (1000, -999), (3, 2.0**100), (3000, 9999)]
)
def test_outliers_are_clipped_and_named(shared_cluster, data_directory, tmp_path, count, outlier):
    def add_outliers(values):
        values[np.random.default_rng(0).choice(len(values), count, replace=False)] = outlier
        return values

    options = ["--rank", 16, "--validation", data_directory / "test"]
    clean = run_dsgd_json("train", data_directory / "train", *options, "--output", tmp_path / "a")
    assert clean["warnings"] == []
    path = write_values(data_directory, tmp_path / "input.parquet", add_outliers)
    result = run_dsgd("train", path, *options, "--output", tmp_path / "b", "--json")
    status = json.loads(result.stdout)
    assert status["validation"]["rmse"] < (1.01 + count / 1e4) * clean["validation"]["rmse"]
    assert status["dataset"]["clipped_value_count"] == count
    assert status["dataset"]["farthest_clipped_value"] == outlier
    assert f"warning: {count} of 100000 training values, such as {outlier:.8g}" in result.stderr
    job = shared_cluster.run_json("submit", path, *options, "--model", "outliers", "--wait")
    assert (job["digest"], job["warnings"]) == (status["digest"], status["warnings"])


@pytest.mark.parametrize("sign", [1, -1])
def test_smaller_outliers_do_not_hide_larger_ones(data_directory, tmp_path, sign):
    def add_outliers(values):
        values[[5, 500, 5000, 50_000]] = sign * np.array([30, 200, 1500, 9999])
        return values

    options = ["--rank", 16, "--validation", data_directory / "test", "--output", tmp_path / "a"]
    options.append("--overwrite")
    clean = run_dsgd_json("train", data_directory / "train", *options)
    path = write_values(data_directory, tmp_path / "input.parquet", add_outliers)
    status = run_dsgd_json("train", path, *options)
    assert status["validation"]["rmse"] < 1.03 * clean["validation"]["rmse"]
    assert status["dataset"]["clipped_value_count"] == 3
    assert status["dataset"]["farthest_clipped_value"] == sign * 9999


def train_on_values(data_directory, tmp_path, compute_values):
    """Return the job's status, and the validation RMSE of the items' means."""
    parts = [pd.read_parquet(data_directory / name) for name in ("train", "test")]
    train, test = (rows.assign(value=compute_values(rows)) for rows in parts)
    train.to_parquet(tmp_path / "train.parquet")
    test.to_parquet(tmp_path / "test.parquet")
    options = [
        "--rank",
        16,
        "--validation",
        tmp_path / "test.parquet",
        "--output",
        tmp_path / "m",
        "--overwrite",
    ]
    errors = test.value - test.item_id.map(train.groupby("item_id").value.mean())
    return run_dsgd_json("train", tmp_path / "train.parquet", *options), (errors**2).mean() ** 0.5


def compute_prices(rows):
    return np.where(rows.item_id % 33 == 0, 1000, 20) * (0.7 + rows.value / 10)


def compute_event_weights(rows):
    return np.select([rows.value > rows.value.quantile(0.97), rows.value > 3.8], [20, 2], 1)


@pytest.mark.parametrize("compute_values", [compute_prices, compute_event_weights])
def test_predictable_values_are_not_clipped(
    shared_cluster, data_directory, tmp_path, compute_values
):
    status, item_mean_rmse = train_on_values(data_directory, tmp_path, compute_values)
    assert (status["dataset"]["clipped_value_count"], status["warnings"]) == (0, [])
    assert status["validation"]["rmse"] < 1.05 * item_mean_rmse
    options = ["--rank", 16, "--validation", tmp_path / "test.parquet", "--model", "kept", "--wait"]
    job = shared_cluster.run_json("submit", tmp_path / "train.parquet", *options)
    assert job["digest"] == status["digest"]


def test_a_code_beside_predictable_values_is_clipped(data_directory, tmp_path):
    def compute_values(rows):
        return np.where(np.arange(len(rows)) % 1000 == 0, -9999, compute_prices(rows))

    dataset = train_on_values(data_directory, tmp_path, compute_values)[0]["dataset"]
    assert dataset["clipped_value_count"] == 100
    assert dataset["min_value"] > 0
    assert dataset["max_value"] > 1000


@pytest.mark.parametrize(
    "select_rows",
    [
        lambda rows: rows.user_id == rows.user_id.mode()[0],
        lambda rows: rows.user_id % 50 == 0,
        lambda rows: (rows.user_id % 10 == 0) & (np.arange(len(rows)) % 10 == 0),
    ],
    ids=["all-of-one-user", "all-of-some-users", "some-of-some-users"],
)
def test_codes_of_particular_users_are_clipped(data_directory, tmp_path, select_rows):
    status, _ = train_on_values(
        data_directory, tmp_path, lambda rows: np.where(select_rows(rows), 9999, rows.value)
    )
    assert status["dataset"]["max_value"] < 10


@pytest.mark.parametrize(
    "transform",
    [lambda values: np.exp(2 * values), lambda values: np.where(values > 5.5, values, 0)],
    ids=["log-normal", "mostly-zero"],
)
def test_heavy_tails_are_trained_unchanged(data_directory, tmp_path, transform):
    path = write_values(data_directory, tmp_path / "input.parquet", transform)
    status = run_dsgd_json("train", path, "--rank", 16, "--output", tmp_path / "model")
    assert status["warnings"] == []
    assert status["dataset"]["max_value"] == pytest.approx(pd.read_parquet(path).value.max())


def test_equal_values_need_an_objective(shared_cluster, data_directory, tmp_path):
    path = write_values(data_directory, tmp_path / "input.parquet", np.ones_like)
    local = ["train", path, "--rank", 4, "--output", tmp_path / "model"]
    assert "--objective plays" in run_dsgd_json(*local, expected_exit_code=1)["error"]
    submit = ["submit", path, "--rank", 4, "--epochs", 1, "--model", "equal", "--wait"]
    assert "--objective plays" in shared_cluster.run_json(*submit, expected_exit_code=1)["error"]
    assert shared_cluster.run_json(*submit, "--objective", "ratings")["state"] == "committed"


def test_a_model_worse_than_the_mean_gets_a_warning(data_directory, tmp_path):
    shuffle = np.random.default_rng(0).permutation
    path = write_values(data_directory, tmp_path / "input.parquet", shuffle)
    job = ["train", path, "--validation-fraction", 0.1, "--output", tmp_path / "model"]
    (warning,) = run_dsgd_json(*job, "--regularization", 0)["warnings"]
    assert "predicting the mean; try the default regularization" in warning


def test_a_model_worse_than_popularity_gets_a_warning(tmp_path):
    job = ["train", "synthetic:ratings=100000", "--objective", "plays", "--rank", 16]
    job += ["--validation-fraction", 0.1, "--overwrite", "--output", tmp_path / "model"]
    assert run_dsgd_json(*job)["warnings"] == []
    (warning,) = run_dsgd_json(*job, "--epochs", 1, "--learning-rate", 1e-6)["warnings"]
    assert "popularity; try the default epochs and learning_rate" in warning
