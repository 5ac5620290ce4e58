"""--user-groups changes what is reported, and never the model."""

import json

import dsgd
import numpy as np
import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json
from support.markets import create_groups, create_market_log, list_night_options

WINDOW = list_night_options(9, 10)
JOB = [*WINDOW, "--rank=8", "--epochs=2"]
REPORT_KEYS = ["groups", "light_users", "new_items", "catalog_coverage", "recent_popularity"]
GROUPS = create_groups({"BR": 600, "<b>JP": 300, "7": 50})


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("groups")
    create_market_log(GROUPS, 10, rows_per_user_day=4).to_parquet(path / "log", index=False)
    GROUPS.to_parquet(path / "groups", index=False)
    run_dsgd("train", path / "log", *JOB, "--objective=plays", "--output", path / "model")
    return path


def get_report(status):
    return {key: status.get(key) for key in ["digest", "validation", *REPORT_KEYS]}


def count_users(result):
    return {group["name"]: group["user_count"] for group in result["groups"]}


@pytest.mark.parametrize("objective", ["plays", "ratings"])
def test_figures_depend_on_neither_workers_nor_files(
    shared_cluster, directory, tmp_path, objective
):
    job = [*JOB, f"--objective={objective}", "--refit", "--early-stopping=1", "--grid-size=12"]
    local = ["train", directory / "log", *job, "--overwrite", "--output", tmp_path / "model"]
    plain = run_dsgd_json(*local)
    expected = run_dsgd_json(*local, "--user-groups", directory / "groups")
    assert (expected["digest"], expected["validation"]) == (plain["digest"], plain["validation"])
    assert all(
        group["validation"].keys() == plain["validation"].keys() for group in expected["groups"]
    )

    # Repeated rows and users without ratings change nothing.
    others = pd.DataFrame({"user_id": np.arange(5000, 9000), "group": "BR"})
    tables = {
        "log": pd.read_parquet(directory / "log"),
        "groups": pd.concat([GROUPS, GROUPS, others]),
    }
    for name, table in tables.items():
        (tmp_path / name).mkdir()
        for index in range(5):
            table.sample(frac=1, random_state=0)[index::5].to_csv(
                tmp_path / name / f"{index}.csv", index=False
            )
    inputs = [tmp_path / "log", "--user-groups", tmp_path / "groups"]
    status = shared_cluster.run_json(
        "submit", *inputs, *job, f"--model=groups-{objective}", "--wait"
    )
    assert get_report(status) == get_report(expected)

    page = shared_cluster.request(shared_cluster.get_leader(), f"/?job={status['job_id']}")[1]
    assert "&#60;b&#62;JP" in str(page) and "<b>JP" not in str(page)
    assert ("Light users" in str(page)) == (objective == "plays")


def test_a_small_group_gets_all_its_validation_users(tmp_path):
    users = np.repeat(np.arange(70_000), 3)
    items = (users + np.tile(np.arange(3), 70_000)) % 50
    rows = pd.DataFrame({"user_id": users, "item_id": items})
    rows[rows.index % 3 > 0].to_parquet(tmp_path / "train", index=False)
    rows[::3].to_parquet(tmp_path / "test", index=False)
    create_groups({"large": 66_000, "medium": 3700, "small": 300}).to_parquet(tmp_path / "groups")
    groups = ["--user-groups", tmp_path / "groups"]
    job = ["train", tmp_path / "train", "--validation", tmp_path / "test", "--objective=plays"]
    job += ["--rank=4", "--epochs=2", "--overwrite", "--output", tmp_path / "model"]
    evaluate = ["evaluate", tmp_path / "model", "--train", tmp_path / "train"]
    evaluate += ["--test", tmp_path / "test", "--sample-users=5000"]
    for command in (job, evaluate):
        plain, result = run_dsgd_json(*command), run_dsgd_json(*command, *groups)
        assert [group["validation_user_count"] for group in result["groups"]][1:] == [2048, 300]
        for key in plain.keys() - {"job_id", "seconds", "dataset", "recent_popularity"}:
            assert result[key] == plain[key], key


def test_stored_segments_serve_only_the_same_table(shared_cluster, directory, tmp_path):
    def submit():
        inputs = [directory / "log", "--user-groups", tmp_path / "groups", "--max-shrinkage=1"]
        return shared_cluster.run_json("submit", *inputs, *JOB, "--model=regrouped", "--wait")

    GROUPS.to_parquet(tmp_path / "groups")
    first = submit()
    second = submit()
    assert second["skipped_ingest"] and second["groups"] == first["groups"]
    GROUPS.replace({"BR": "7", "7": "BR"}).to_parquet(tmp_path / "groups")
    assert count_users(submit())["7"] == count_users(first)["BR"]


BAD_TABLES = {
    'has user "3" in two groups, "BR" and "DE"': pd.concat(
        [GROUPS, GROUPS[3:4].assign(group="DE")]
    ),
    "more than 256 groups": GROUPS.assign(group=GROUPS.user_id),
    "at most 64 bytes": GROUPS.assign(group="x" * 65),
    "no user of --user-groups": GROUPS.assign(user_id=GROUPS.user_id + 5000),
    "with the columns user_id and group": GROUPS.rename(columns={"group": "country"}),
}


@pytest.mark.parametrize("message", BAD_TABLES)
def test_bad_tables_are_refused(shared_cluster, directory, tmp_path, message):
    BAD_TABLES[message].to_parquet(tmp_path / "groups", index=False)
    groups = ["--user-groups", tmp_path / "groups"]
    for command in (
        ["train", directory / "log", *JOB, "--output", tmp_path / "model"],
        ["evaluate", directory / "model", "--test", directory / "log", *WINDOW],
        ["recommend", directory / "model", "--all-users", "--output", tmp_path / "table"],
    ):
        assert message in run_dsgd(*command, *groups, expected_exit_code=1).stderr
    job = ["submit", directory / "log", *JOB, *groups, "--model=bad-groups", "--wait"]
    assert message in shared_cluster.run_json(*job, expected_exit_code=1)["error"]


def test_a_table_as_users_save_it(directory, tmp_path):
    lines = [f"{name};x;{user}" for user, name in enumerate(["NA", "1", "DE"] * 20)]
    (tmp_path / "groups.csv").write_text("\ufeffGroup;plan;User_ID\r\n" + "\r\n".join(lines))
    job = [directory / "log", *JOB, "--user-groups", tmp_path / "groups.csv"]
    status = run_dsgd_json("train", *job, "--output", tmp_path / "model")
    assert count_users(status) == {"1": 20, "DE": 20, "NA": 20}
    assert status["dataset"]["user_id_type"] == "int64"


def test_http(shared_cluster, directory):
    inputs = {"inputs": [str(directory / "log")], "user_groups": [str(directory / "groups")]}
    request = {"model": "http-groups", "input": inputs, "options": {"rank": 4, "epochs": 1}}
    reply = shared_cluster.request(shared_cluster.get_leader(), "/v1/jobs", request)
    status = shared_cluster.run_json("job", "wait", json.loads(reply[1])["job_id"])
    assert count_users(status) == GROUPS.group.value_counts().to_dict()
    assert [group["validation"] for group in status["groups"]] == [{}] * 3


def test_python(directory, tmp_path, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    rows = pd.read_parquet(directory / "log")
    groups = GROUPS[1:]
    expected = groups.group.value_counts().to_dict()
    options = {"rank": 4, "epochs": 1, "progress": False}
    assert (
        count_users(dsgd.train(rows, tmp_path / "model", user_groups=groups, **options)) == expected
    )
    model = dsgd.Model(tmp_path / "model")
    assert count_users(model.evaluate(None, rows[:99], user_groups=groups)) == expected
    assert (
        count_users(model.write_recommendations(tmp_path / "table", user_groups=groups)) == expected
    )
    assert [model.recommend(user, user_groups=groups)["group"] for user in (0, 1)] == [None, "BR"]
