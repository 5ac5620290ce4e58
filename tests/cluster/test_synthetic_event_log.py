"""The synthetic event log through train, evaluate, generate and a gated chain of nights."""

import pytest
from support.local_cluster import run_dsgd, run_dsgd_json

PLAYS = ("--objective", "plays", "--time-column", "day")


def test_model_beats_the_chart_of_every_market(tmp_path):
    log = "synthetic:users=20000,markets=4,days=22"
    options = [*PLAYS, "--validation-after", "2027-01-22", "--user-groups", f"{log},split=groups"]
    status = run_dsgd_json("train", log, *options, "--output", tmp_path / "model")
    assert status["new_items"]["user_count"] > 0
    evaluation = run_dsgd_json("evaluate", tmp_path / "model", "--test", log, *options[2:])
    for groups in (status["groups"], evaluation["groups"]):
        assert [group["name"] for group in groups] == [f"market-00{index}" for index in range(1, 5)]
        for group in groups:
            chart_ndcg = group["recent_popularity"]["ndcg_at_10"]
            assert group["validation"]["ndcg_at_10"] > 1.2 * chart_ndcg > 0


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_generated_files_train_the_same_model(tmp_path, file_format):
    data = tmp_path / "data"
    generate = ["generate", "--users", 2000, "--output", data, "--format", file_format]
    for shard in ("0/2", "1/2"):
        run_dsgd(*generate, "--shard", shard, "--days", 6)
        run_dsgd(*generate, "--shard", shard, "--days", 2, "--first-day", "2027-01-07")
    other_log = run_dsgd(
        *generate, "--days", 1, "--first-day", "2028-01-01", "--seed", 1, expected_exit_code=1
    )
    assert "another data set" in other_log.stderr
    assert sorted(path.name for path in (data / "train").iterdir()) == [
        f"day=2027-01-0{day}" for day in range(1, 9)
    ]
    options = [*PLAYS, "--rank", 16, "--epochs", 2, "--half-life", "3d", "--refit"]
    options += [
        "--since",
        "2027-01-02",
        "--until",
        "2027-01-08",
        "--validation-after",
        "2027-01-07",
    ]
    log = "synthetic:users=2000,days=30,first_day=2026-12-20"
    expected, actual = (
        run_dsgd_json(
            "train", plays, *options, "--user-groups", groups, "--output", tmp_path / name
        )
        for name, plays, groups in (
            ("source", log, f"{log},split=groups"),
            ("files", data / "train", data / "groups"),
        )
    )
    for key in ("digest", "dataset", "validation", "groups"):
        assert actual[key] == expected[key]


def test_window_without_days_is_an_error(tmp_path):
    options = [*PLAYS, "--since", "2027-02-01", "--output", tmp_path / "model"]
    result = run_dsgd("train", "synthetic:users=100,days=3", *options, expected_exit_code=1)
    assert "--since" in result.stderr


@pytest.fixture(scope="module")
def target_estimate(shared_cluster):
    log = "synthetic:users=750000000,days=28"
    return shared_cluster.run_json("submit", log, *PLAYS, "--model", "large", "--dry-run")


def test_dry_run_estimates_the_users_of_a_large_log(target_estimate):
    assert target_estimate["user_count"] == pytest.approx(750e6, rel=0.25)


def test_dry_run_estimates_the_pairs_of_a_large_log(target_estimate):
    assert target_estimate["rating_count"] == pytest.approx(52e9, rel=0.25)
    assert target_estimate["min_rating_count"] < 52e9 < target_estimate["max_rating_count"]


def test_dry_run_takes_the_expected_pairs(shared_cluster):
    job = ["submit", "synthetic:users=1000,days=28", *PLAYS, "--model", "small", "--dry-run"]
    estimate = shared_cluster.run_json(*job, "--expected-pairs", 12345)
    assert estimate["rating_count"] == estimate["max_rating_count"] == 12345


def test_three_gated_nights(shared_cluster):
    for night in range(1, 4):
        log = f"synthetic:users=5000,markets=4,days=14,first_day=2027-01-0{night}"
        job = ["submit", log, *PLAYS, "--model", "nights", "--user-groups", f"{log},split=groups"]
        job += ["--until", f"2027-01-{night + 14}", "--validation-after", f"2027-01-{night + 13}"]
        job += ["--since", f"2027-01-0{night}", "--half-life", "14d", "--refit", "--rank", 32]
        job += ["--max-regression", 0.05, "--warm-start", "nights"]
        estimate = shared_cluster.run_json(*job, "--dry-run")
        status = shared_cluster.run_json(*job, "--wait")
        assert estimate["rating_count"] == pytest.approx(status["dataset"]["rating_count"], rel=0.2)
        assert status["version"] == night
        outcomes = {check["name"]: check["outcome"] for check in status["checks"]}
        if night > 1:
            assert outcomes["regression"] == outcomes["lost_pairs"] == "passed"
            assert outcomes["newest_users:market-004"] == "passed"


def test_dry_run_counts_the_users_of_sorted_partitions(shared_cluster, tmp_path):
    for day in range(32):
        for part in range(8):
            users = range(1000 * part, 1000 * (part + 1))
            rows = "".join(f"{user},{user % 50 + day}\n" for user in users)
            (tmp_path / f"{day:02}-{part}.csv").write_text("user_id,item_id\n" + rows)
    job = ["submit", tmp_path, "--objective", "plays", "--model", "sorted", "--dry-run"]
    assert shared_cluster.run_json(*job)["user_count"] == pytest.approx(8000, rel=0.05)
