"""A refit is as good as a job without validation, and no metric includes trained rows."""

import numpy as np
import pandas as pd
import pytest
from support.local_cluster import run_dsgd_json
from support.ratings import create_ratings

START = pd.Timestamp("2026-03-01")


def write_log(rows, days, path):
    rows.assign(time=START + pd.to_timedelta(days, "D")).to_parquet(path, index=False)
    return [path, "--time-column=time"]


@pytest.mark.parametrize(("objective", "metric"), [("plays", "ndcg_at_10"), ("ratings", "rmse")])
def test_a_market_that_opens_on_the_held_out_day_is_trained(tmp_path, objective, metric):
    new, test = create_ratings(objective, user_count=2000)
    old = new.assign(user_id=new.user_id + 10**6, item_id=new.item_id + 10**6)
    job = write_log(pd.concat([old, new]), np.arange(2 * len(old)) // len(old), tmp_path / "log")
    job += [f"--objective={objective}", "--rank=16", "--overwrite", "--output", tmp_path / "model"]
    test.to_parquet(tmp_path / "test")

    def compute_metric(*options):
        run_dsgd_json("train", *job, *options)
        inputs = ["--train", tmp_path / "log", "--test", tmp_path / "test"]
        return run_dsgd_json("evaluate", tmp_path / "model", *inputs)[metric]

    refitted = compute_metric("--validation-after=2026-03-02", "--refit")
    assert refitted == pytest.approx(compute_metric(), rel=0.04)


@pytest.mark.parametrize("half_life", ["1h", "12h", "1d"])
def test_a_held_out_period_of_many_half_lives_gives_a_sound_metric(tmp_path, half_life):
    rows = create_ratings("plays", user_count=5000, item_count=2000)[0]
    days = np.random.default_rng(0).random(len(rows)) * 60
    job = [*write_log(rows.assign(value=1), days, tmp_path / "log"), "--objective=plays"]
    job += [
        f"--half-life={half_life}",
        "--validation-after=2026-04-23",
        "--overwrite",
        "--output",
        tmp_path / "m",
    ]
    expected = run_dsgd_json("train", *job)["validation"]["ndcg_at_10"]
    assert run_dsgd_json("train", *job, "--refit")["validation"]["ndcg_at_10"] > 0.8 * expected


@pytest.mark.parametrize(
    ("initial_options", "options", "is_continued"),
    [
        (["--validation-fraction=0.2", "--refit"], ["--validation-fraction=0.2"], False),
        (["--validation-fraction=0.2", "--seed=1"], ["--validation-fraction=0.2"], False),
        ([], ["--validation-fraction=0.2"], False),
        ([], ["--validation-after=2026-03-09"], False),
        (["--validation-fraction=0.2"], ["--validation-fraction=0.2"], True),
        (["--until=2026-03-09"], ["--validation-after=2026-03-09"], True),
    ],
)
def test_a_warm_start_continues_only_without_the_validation_rows(
    tmp_path, initial_options, options, is_continued
):
    rows = create_ratings()[0]
    job = ["train", *write_log(rows, rows.index % 10, tmp_path / "log"), "--rank=8"]
    run_dsgd_json(*job, *initial_options, "--output", tmp_path / "initial")
    job += [*options, "--overwrite", "--output", tmp_path / "model"]
    cold, warm = run_dsgd_json(*job), run_dsgd_json(*job, "--warm-start", tmp_path / "initial")
    assert (warm["epochs_committed"] < cold["epochs_committed"]) == is_continued
    assert len(warm["warnings"]) == (0 if is_continued else 1)
    if not is_continued:
        assert warm["validation"] == pytest.approx(cold["validation"], rel=0.02)


def test_very_unequal_play_counts_do_not_diverge(tmp_path):
    random = np.random.default_rng(0)
    users = (6000 * random.random(150_000) ** 1.5).astype(int)
    items = (150 * random.random(len(users)) ** 4).astype(int) * 20 + users % 20
    values = np.where(np.bincount(users)[users] < 12, 1, 1e-6)
    pd.DataFrame({"user_id": users, "item_id": items, "value": values}).to_parquet(tmp_path / "log")
    status = run_dsgd_json(
        "train", tmp_path / "log", "--objective=plays", "--output", tmp_path / "m"
    )
    assert status["history"][-1]["training_loss"] < 1


def create_noisy_ratings():
    random = np.random.default_rng(0)
    users, items = np.divmod(random.choice(1500 * 500, 100_000, replace=False), 500)
    factors = random.normal(0, 0.6, (2000, 8))
    values = (factors[users] * factors[1500 + items]).sum(axis=1) + random.normal(
        3, 0.6, len(users)
    )
    return pd.DataFrame({"user_id": users, "item_id": items, "value": values})


@pytest.mark.parametrize(
    ("objective", "initial_options", "options"),
    [
        ("ratings", [], ["--learning-rate=0.02"]),
        ("ratings", [], ["--learning-rate=0.1", "--early-stopping=1"]),
        ("ratings", None, ["--regularization=0.1", "--early-stopping=2"]),
        ("ratings", None, ["--initialization=core", "--learning-rate=0.02"]),
        ("ratings", None, ["--initialization=core", "--regularization=0.1", "--early-stopping=2"]),
        ("ratings", ["--regularization=0.1", "--epochs=3"], ["--regularization=0.1", "--epochs=1"]),
        ("plays", [], ["--learning-rate=0.02", "--epochs=2"]),
        ("plays", [], ["--learning-rate=0.1", "--epochs=2", "--regularization=10"]),
        ("plays", [], ["--epochs=1", "--regularization=10"]),
        ("ratings", [], []),
        ("ratings", None, ["--initialization=core"]),
        ("plays", [], ["--regularization=0.01", "--epochs=2"]),
        ("plays", None, ["--initialization=core", "--regularization=0.01", "--early-stopping=2"]),
        ("plays", None, ["--regularization=0.1", "--early-stopping=2"]),
    ],
    ids=str,
)
def test_a_refit_is_as_good_as_the_validated_model(tmp_path, objective, initial_options, options):
    is_ratings = objective == "ratings"
    rows = create_noisy_ratings() if is_ratings else create_ratings("plays", user_count=3000)[0]
    rows[rows.index % 7 == 0].to_parquet(tmp_path / "test", index=False)
    rows = rows[rows.index % 7 != 0]
    job = ["train", *write_log(rows, rows.index % 10, tmp_path / "log"), "--rank=32"]
    job += [f"--objective={objective}"]
    if initial_options is not None:
        run_dsgd_json(
            *job, *initial_options, "--until=2026-03-09", "--output", tmp_path / "initial"
        )
        job += ["--warm-start", tmp_path / "initial"]
    job += [
        *options,
        "--validation-after=2026-03-10",
        "--overwrite",
        "--output",
        tmp_path / "model",
    ]

    def compute_loss(*refit_options):
        run_dsgd_json(*job, *refit_options)
        inputs = ["--train", tmp_path / "log", "--test", tmp_path / "test"]
        metrics = run_dsgd_json("evaluate", tmp_path / "model", *inputs)
        return metrics["rmse"] if is_ratings else 1 / metrics["ndcg_at_10"]

    assert compute_loss("--refit") < 1.02 * compute_loss()
