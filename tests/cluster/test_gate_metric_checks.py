"""The quality gate's checks of the metric: `regression`, `metric_drop` and `newest_rows`."""

import shutil

import numpy as np
import pandas as pd
import pytest
from support.gate_jobs import (
    FRACTION_GATE,
    GatedModel,
    create_genre_log,
    create_log,
    create_monthly_log,
    get_check,
    list_nightly_options,
    list_window_options,
    permute_ids,
)
from support.local_cluster import run_dsgd, run_dsgd_json, wait_until

METRICS = {"ratings": "rmse", "plays": "ndcg_at_10"}


@pytest.fixture
def model(shared_cluster, tmp_path):
    return GatedModel(shared_cluster, tmp_path / "rows")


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
def nightly(objective):
    return [f"--objective={objective}", "--validation-fraction=0.1", "--max-regression=0.02"]


def test_an_identical_model_passes_on_any_validation_rows(model, data, objective, tmp_path):
    rows, test_rows = pd.read_parquet(data / "train"), pd.read_parquet(data / "test")
    options = [f"--objective={objective}", f"--validation={tmp_path / 'test'}"]
    test_rows.to_parquet(tmp_path / "test")
    ungated = model.commit(rows, *options)
    for part in range(3):
        test_rows[test_rows.user_id % 3 == part].to_parquet(tmp_path / "test", index=False)
        status = model.commit(rows, *options, "--max-regression=0")
        assert status["digest"] == ungated["digest"]
        assert status["comparison"]["value"] == status["comparison"]["version_value"]
        assert status["comparison"]["version"] == part + 1
        assert status["warnings"] == []


def test_both_scores_are_those_of_evaluate(shared_cluster, model, data, objective, tmp_path):
    """The newest version has another rank and grid size, and had no validation."""
    rows, output = pd.read_parquet(data / "train"), tmp_path / "model"
    model.commit(rows, f"--objective={objective}", "--grid-size=5", "--epochs=3", rank=40)
    options = [f"--objective={objective}", "--validation", data / "test", "--early-stopping=2"]
    status = model.commit(rows, *options, "--max-regression=1")
    comparison = status["comparison"]
    assert comparison["user_count"] > 2048
    for version, field in ((1, "version_value"), (2, "value")):
        shared_cluster.run(
            "model", "export", f"{model.name}@{version}", "--output", output, "--overwrite"
        )
        metrics = run_dsgd_json(
            "evaluate", output, "--train", data / "train", "--test", data / "test"
        )
        assert comparison[field] == pytest.approx(metrics[METRICS[objective]], rel=1e-4)
    ungated = run_dsgd_json(
        "train", data / "train", "--rank=16", *options, "--output", output, "--overwrite"
    )
    assert (status["digest"], status["history"]) == (ungated["digest"], ungated["history"])


def test_a_large_job_ranks_enough_users_to_detect_two_percent(shared_cluster, tmp_path):
    source = "synthetic:kind=plays,ratings=2500000"
    job = ("submit", source, "--objective", "plays", "--rank", 32, "--model", "large", "--wait")
    gate = ("--validation", f"{source},split=test", "--max-regression", 0.02)
    first = shared_cluster.run_json(*job, *gate, "--epochs", 6)
    second = shared_cluster.run_json(*job, *gate, "--epochs", 8)
    comparison = second["comparison"]
    assert comparison["user_count"] == 32768
    assert get_check(second, "regression")["threshold"] == 0.02
    assert comparison["version_value"] == pytest.approx(first["validation"]["ndcg_at_10"])
    assert comparison["value"] == pytest.approx(second["validation"]["ndcg_at_10"])
    shared_cluster.run("model", "export", "large", "--output", tmp_path)
    metrics = run_dsgd_json("evaluate", tmp_path, "--train", source, "--test", gate[1])
    assert comparison["value"] == pytest.approx(metrics["ndcg_at_10"], rel=0.01)


def test_a_cut_input_gives_a_worse_model_and_blocks_no_later_night(model, data, nightly):
    rows = pd.read_parquet(data / "train")
    few_users = rows[rows.user_id % 10 == 0]
    model.commit(rows, *nightly)
    for cut in (few_users, rows.sample(frac=0.1, random_state=1)):
        model.expect_refusal("regression", cut, *nightly, "--max-shrinkage=1")
    assert model.commit(few_users, *nightly[:2], "--max-shrinkage=1")["version"] == 2
    status = model.commit(rows, *nightly)
    assert status["version"] == 3
    assert status["comparison"]["user_count"] <= few_users.user_id.nunique()


def test_another_seed_is_compared_on_the_pairs_that_both_held_out(model, data, nightly):
    rows = pd.read_parquet(data / "train")
    model.commit(rows, *nightly)
    comparison = model.commit(rows, *nightly, "--seed=1")["comparison"]
    assert comparison["value"] == pytest.approx(comparison["version_value"], rel=0.2)
    model.expect_refusal("regression", rows, *nightly, "--seed=2", "--learning-rate=1e-6")


def test_a_larger_fraction_does_not_hide_a_regression(model):
    rows = create_log("plays")
    model.commit(rows, "--objective=plays", "--validation-fraction=0.03")
    options = ["--objective=plays", "--validation-fraction=0.5", "--max-regression=0.02"]
    status = model.expect_refusal("regression", rows, *options, "--epochs=2")
    assert get_check(status, "metric_drop")["outcome"] == "skipped"


def test_a_version_that_trained_on_all_validation_rows_cannot_be_compared(model):
    rows = create_log("plays")
    model.commit(rows, *list_nightly_options(6, 6))
    status = model.expect_refusal("regression", rows, *list_nightly_options(6, 6))
    assert get_check(status, "regression")["value"] is None
    assert "has trained on them" in status["error"]
    model.expect_refusal("metric_drop", rows, *list_nightly_options(6, 6), "--epochs=1")


def test_a_version_that_knows_no_id_cannot_be_compared(model):
    rows, options = create_log("ratings"), [*FRACTION_GATE, "--max-lost-pairs=1"]
    model.commit(rows, *options)
    rows[["user_id", "item_id"]] += 10**6
    assert "knows none" in model.expect_refusal("regression", rows, *options)["error"]


def test_a_held_out_code_does_not_hide_a_regression(model):
    rows = create_log("ratings")
    rows.loc[rows.time.idxmax(), "value"] = -999
    model.commit(rows, *list_window_options(1))
    options = [*list_window_options(2), "--max-regression=0.05"]
    model.expect_refusal("regression", rows, *options, "--regularization=100")
    assert "1 held-out values" in model.commit(rows, *options)["warnings"][0]


def test_a_core_start_with_too_much_regularization_is_refused(model):
    rows = create_genre_log(3000, 2000, 30_000, 29)
    options = ["--epochs=3", "--regularization=2"]
    model.commit(rows, *options, *list_nightly_options(27, 27), rank=32)
    model.commit(rows, *options, *list_nightly_options(28, 28), "--warm-start", model.name, rank=32)
    options += ["--initialization=core", *list_nightly_options(29, 29)]
    model.expect_refusal("regression", rows, *options, rank=32)


@pytest.mark.parametrize("id_prefix", [None, "id-"])
def test_rankings_leave_out_the_pairs_of_both_windows(shared_cluster, model, tmp_path, id_prefix):
    """A seventh of the pairs is replayed on the last day, and the expired day is deleted."""
    rows = create_log("plays")
    rows = pd.concat([rows, rows[::7].assign(time=rows.time.max())])
    if id_prefix:
        rows[["user_id", "item_id"]] = id_prefix + rows[["user_id", "item_id"]].astype(str)
    rows.to_parquet(tmp_path / "all", index=False)
    plays = ["--objective=plays", "--trend-exponent=0"]  # The comparison has no trends.
    model.commit(rows, *plays, *list_window_options(1), "--refit")
    options = [*plays, *list_window_options(2), "--seed=3"]
    status = model.commit(rows[rows.time >= "2026-03-02"], *options, "--max-regression=0.5")
    split = ["--test", tmp_path / "all", "--time-column=time", "--validation-after=2026-03-06"]
    output = tmp_path / "model"
    for version, field in ((1, "version_value"), (2, "value")):
        shared_cluster.run(
            "model", "export", f"{model.name}@{version}", "--output", output, "--overwrite"
        )
        expected = run_dsgd_json("evaluate", output, *split)["ndcg_at_10"]
        assert status["comparison"][field] == pytest.approx(expected, rel=1e-4)
    run_dsgd_json("train", model.path, "--rank=16", *options, "--output", tmp_path / "local")
    assert (tmp_path / "local/model.json").read_text() == (output / "model.json").read_text()


def test_only_users_whose_pairs_the_version_kept_are_compared(start_cluster, tmp_path):
    """The version keeps 4M of its 8M pairs."""
    rows = np.arange(8_800_000, dtype="int32")
    times = np.datetime64("2026-03-01", "s") + (rows // 800_000).astype("timedelta64[D]")
    log = pd.DataFrame({"user_id": rows % 10_000, "item_id": rows % 20_011, "time": times})
    model = GatedModel(start_cluster(2, "--meta-nodes=1"), tmp_path / "rows")
    options = ["--objective=plays", "--epochs=1", "--time-column=time"]
    model.commit(log, *options, "--until=2026-03-11", rank=8)
    options += ["--since=2026-03-10", "--validation-after=2026-03-11", "--max-regression=10"]
    status = model.commit(log, *options, "--seed=1", rank=8)
    assert status["dataset"]["sampled_user_count"] == 10_000
    assert status["comparison"]["user_count"] == pytest.approx(5000, rel=0.05)


def test_a_job_ingests_again_after_its_expired_day_is_deleted(start_cluster, tmp_path):
    cluster, log = start_cluster(1), tmp_path / "log"
    for time, group in create_log("plays", user_count=300).groupby("time"):
        partition = log / f"time={time:%F}"
        partition.mkdir(parents=True)
        group.drop(columns="time").to_parquet(partition / "0.parquet", index=False)
    job = [log, "--objective=plays", "--rank=8", "--grid-size=2"]
    gate = ["--model=m", "--max-regression=0.5"]
    cluster.run("submit", *job, *gate, *list_window_options(1), "--wait")
    job += [*list_window_options(2), "--epochs=300"]
    job_id = cluster.run_json("submit", *job, *gate)["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", job_id)["epochs_committed"] > 0)
    cluster.kill("worker-0", wipe=True)
    shutil.rmtree(log / "time=2026-03-01")
    cluster.restart_node("worker-0")
    expected = run_dsgd_json("train", *job, "--output", tmp_path / "model")
    assert cluster.run_json("job", "wait", job_id)["digest"] == expected["digest"]


@pytest.mark.parametrize("share", [0.4, 0.9])
def test_wrong_ids_in_only_the_newest_day_are_refused(model, share):
    rows = create_monthly_log("plays")
    model.commit(rows, *list_nightly_options(28, 28))
    damaged = rows.item_id.where(rows.time.dt.day < 29, permute_ids(rows.item_id, share))
    options = list_nightly_options(29, 28)
    status = model.expect_refusal("metric_drop", rows.assign(item_id=damaged), *options)
    assert get_check(status, "lost_pairs")["outcome"] == "passed"
    assert model.commit(rows, *options)["version"] == 2


def test_the_metric_is_compared_with_the_median_of_equally_validated_versions(model):
    rows = create_log("plays")
    options = ["--objective=plays", "--validation-fraction=0.2"]
    metrics = [
        model.commit(rows, *options, f"--epochs={epochs}")["validation"]["recall_at_20"]
        for epochs in (1, 2, 6)
    ]
    model.commit(rows, "--objective=plays", "--validation-fraction=0.3")
    status = model.commit(rows, *options, "--max-regression=0.5")
    expected = 1 - status["validation"]["recall_at_20"] / np.median(metrics)
    assert get_check(status, "metric_drop")["value"] == pytest.approx(expected, abs=2e-5)


@pytest.mark.parametrize(
    ("transform", "check_name"),
    [(lambda values: 6 - values, "newest_rows"), (lambda values: 20 * values, "metric_drop")],
)
def test_ratings_on_another_scale_are_refused(model, transform, check_name):
    rows = create_log("ratings")
    model.commit(rows, *FRACTION_GATE)
    model.expect_refusal(check_name, rows.assign(value=transform(rows.value)), *FRACTION_GATE)


def test_many_new_users_commit(model, objective):
    rows, options = create_log(objective), [*FRACTION_GATE, f"--objective={objective}"]
    model.commit(rows[rows.user_id < 800], *options)
    assert model.commit(rows, *options)["version"] == 2


@pytest.mark.parametrize("rank", [16, 17])
def test_short_lived_items_commit(model, rank):
    rows = create_log("plays", user_count=6000, item_count=50)
    rows["item_id"] += 1000 * ((rows.time.dt.day + rows.item_id) // 4)
    model.commit(rows, "--objective=plays", *list_window_options(1))
    options = ["--objective=plays", *list_window_options(2), "--max-regression=0.05"]
    comparison = model.commit(rows, *options, rank=rank)["comparison"]
    assert comparison["version_value"] < 0.75 * comparison["value"]


def test_the_day_that_a_refit_adds_excuses_only_unchanged_hyperparameters(model):
    """With three pairs per user, a seventh day is worth 7% of the NDCG."""
    rows = create_genre_log(8000, 4000, 25_000, 8)
    model.commit(rows, *list_nightly_options(7, 7), rank=32)
    options = list_nightly_options(8, 7)
    model.expect_refusal("regression", rows, *options, "--regularization=0.1", rank=32)
    check = get_check(model.commit(rows, *options, rank=32), "regression")
    assert 0.05 < check["value"] < check["threshold"] < 0.15


def test_a_version_of_another_objective_is_not_compared(model):
    rows = create_log("plays")
    model.commit(rows, "--objective=ratings", *FRACTION_GATE)
    status = model.commit(rows, "--objective=plays", *FRACTION_GATE)
    assert get_check(status, "regression")["outcome"] == "skipped"
    assert any("another objective" in warning for warning in status["warnings"])


def test_an_imported_version_is_not_compared(shared_cluster, model, tmp_path):
    create_log("plays").to_parquet(model.path)
    options = ["--objective=plays", "--validation-fraction=0.2"]
    run_dsgd("train", model.path, *options, "--rank=16", "--output", tmp_path / "model")
    shared_cluster.run("model", "import", model.name, tmp_path / "model")
    status = model.commit(create_log("plays"), *options, "--max-regression=0.02")
    assert get_check(status, "regression")["outcome"] == "skipped"
    assert get_check(status, "lost_pairs")["outcome"] == "passed"
    assert any("skipped regression" in warning for warning in status["warnings"])
