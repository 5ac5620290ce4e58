"""`--max-regression` and `--max-shrinkage` on a cluster."""

import functools

import pandas as pd
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json

METRICS = {"ratings": "rmse", "plays": "ndcg_at_10"}


@pytest.fixture(scope="module", params=list(METRICS))
def objective(request):
    return request.param


@pytest.fixture(scope="module")
def data(objective, tmp_path_factory):
    """More users than are ranked after each epoch."""
    directory = tmp_path_factory.mktemp("gate") / "data"
    run_dsgd("generate", "--ratings", 200_000, "--kind", objective, "--output", directory)
    return directory


@pytest.fixture
def submit(shared_cluster, objective, request):
    """Returns a function that runs a job for a model of this test's own."""
    model = request.node.originalname.removeprefix("test_")[:40] + objective

    def run_job(source, *options, rank=16, expected_exit_code=0):
        job = ("submit", source, "--objective", objective, "--rank", rank, "--model", model)
        return shared_cluster.run_json(
            *job, "--wait", *options, expected_exit_code=expected_exit_code
        )

    return run_job


def write_rows(rows, path):
    rows.to_parquet(path, index=False)
    return path


def test_an_identical_model_passes_on_any_validation_rows(submit, data, objective, tmp_path):
    rows = pd.read_parquet(data / "test")
    ungated = submit(data / "train", "--validation", data / "test")
    for part in range(3):
        validation = write_rows(rows[rows.user_id % 3 == part], tmp_path / f"{part}.parquet")
        status = submit(data / "train", "--validation", validation, "--max-regression", 0)
        assert status["digest"] == ungated["digest"]
        assert status["comparison"]["value"] == status["comparison"]["version_value"]
        assert status["comparison"]["version"] == part + 1
        assert status["warnings"] == []


def test_both_scores_are_those_of_evaluate(shared_cluster, submit, data, objective, tmp_path):
    """The newest version has another rank and grid size, and had no validation."""
    model = submit(data / "train", "--grid-size", 5, "--epochs", 3, rank=40)["model"]
    options = ("--validation", data / "test", "--early-stopping", 2)
    status = submit(data / "train", *options, "--max-regression", 1)
    comparison = status["comparison"]
    assert comparison["user_count"] > 2048
    for version, field in ((1, "version_value"), (2, "value")):
        shared_cluster.run("model", "export", model, "--version", version, "--output", tmp_path)
        metrics = run_dsgd_json(
            "evaluate", tmp_path, "--train", data / "train", "--test", data / "test"
        )
        assert comparison[field] == pytest.approx(metrics[METRICS[objective]], rel=1e-4)
    local = ("train", data / "train", "--objective", objective, "--rank", 16, *options)
    ungated = run_dsgd_json(*local, "--output", tmp_path)
    assert (status["digest"], status["history"]) == (ungated["digest"], ungated["history"])


def test_a_large_job_ranks_enough_users_to_detect_two_percent(shared_cluster, tmp_path):
    source = "synthetic:kind=plays,ratings=2500000"
    job = ("submit", source, "--objective", "plays", "--rank", 32, "--model", "large", "--wait")
    gate = ("--validation", f"{source},split=test", "--max-regression", 0.02)
    first = shared_cluster.run_json(*job, *gate, "--epochs", 6)
    second = shared_cluster.run_json(*job, *gate, "--epochs", 8)
    comparison = second["comparison"]
    assert comparison["user_count"] == 32768
    assert 2.5 * comparison["standard_error"] < 0.02 * comparison["version_value"]
    assert comparison["version_value"] == pytest.approx(first["validation"]["ndcg_at_10"])
    assert comparison["value"] == pytest.approx(second["validation"]["ndcg_at_10"])
    shared_cluster.run("model", "export", "large", "--output", tmp_path)
    metrics = run_dsgd_json("evaluate", tmp_path, "--train", source, "--test", gate[1])
    assert comparison["value"] == pytest.approx(metrics["ndcg_at_10"], rel=0.01)


def test_a_cut_input_is_refused_and_blocks_no_later_night(submit, data, tmp_path):
    rows = pd.read_parquet(data / "train")
    few_users = write_rows(rows[rows.user_id % 10 == 0], tmp_path / "users.parquet")
    few_rows = write_rows(rows.sample(frac=0.1, random_state=1), tmp_path / "rows.parquet")
    nightly = ("--validation-fraction", 0.1, "--max-regression", 0.02)
    refuse = functools.partial(submit, expected_exit_code=1)
    submit(data / "train", *nightly)

    status = refuse(few_users)
    assert "users" in status["error"]
    assert "--max-shrinkage" in status["error"]
    assert status["epochs_committed"] == 0
    for cut in (few_users, few_rows):
        assert "worse than the current" in refuse(cut, *nightly, "--max-shrinkage", 1)["error"]
    assert submit(few_users, "--validation-fraction", 0.1, "--max-shrinkage", 1)["version"] == 2
    status = submit(data / "train", *nightly)
    assert status["version"] == 3
    assert status["comparison"]["user_count"] <= rows[rows.user_id % 10 == 0].user_id.nunique()


def test_an_input_whose_items_are_permuted_is_refused(submit, data, tmp_path):
    """The newest version is no better on such rows than the new model."""
    rows = pd.read_parquet(data / "train")
    rows["item_id"] = rows.item_id.sample(frac=1, random_state=1).to_numpy()
    nightly = ("--validation-fraction", 0.1, "--max-regression", 0.02)
    submit(data / "train", *nightly)
    status = submit(write_rows(rows, tmp_path / "rows.parquet"), *nightly, expected_exit_code=1)
    assert "hardly better than" in status["error"]


def test_another_seed_holds_out_rows_that_the_version_trained_on(submit, data):
    nightly = ("--validation-fraction", 0.1, "--max-regression", 0.02)
    submit(data / "train", *nightly)
    (warning,) = submit(data / "train", *nightly, "--seed", 1)["warnings"]
    assert "may have trained on the validation rows" in warning
    untrained = ("--seed", 2, "--learning-rate", 1e-6)
    status = submit(data / "train", *nightly, *untrained, expected_exit_code=1)
    assert "worse than the current" in status["error"]


@pytest.mark.parametrize(
    ("columns", "expected_error"),
    [
        (["user_id"], "user ids have changed"),
        (["item_id"], "item ids have changed"),
        (["user_id", "item_id"], "knows none"),
    ],
)
def test_an_input_of_unknown_ids_is_refused(submit, data, columns, expected_error, tmp_path):
    rows = pd.read_parquet(data / "train")
    rows[columns] += 10**6
    renamed = write_rows(rows, tmp_path / "rows.parquet")
    submit(data / "train")
    nightly = ("--validation-fraction", 0.1, "--max-regression", 0.02)
    assert expected_error in submit(renamed, *nightly, expected_exit_code=1)["error"]


def test_a_version_of_another_objective_gives_a_warning(shared_cluster, tmp_path):
    job = ("--validation-fraction", 0.1, "--max-regression", 0, "--model", "unscored", "--wait")
    run_dsgd("generate", "--ratings", 20_000, "--kind", "plays", "--output", tmp_path / "data")
    shared_cluster.run("submit", tmp_path / "data/train", "--objective", "ratings", *job)
    result = shared_cluster.run("submit", tmp_path / "data/train", "--objective", "plays", *job)
    assert "another objective" in result.stderr
