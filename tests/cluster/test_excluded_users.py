"""--exclude-user-file, against a job on a log without those users."""

import json

import dsgd
import numpy as np
import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json, wait_until
from support.markets import create_groups, create_market_log, list_night_options

GROUPS = create_groups({"BR": 500, "JP": 200})
LOG = create_market_log(GROUPS, 10, rows_per_user_day=3)
DELETED = list(range(3, 700, 7))
JOB = [*list_night_options(9, 10), "--rank=8", "--epochs=2"]
REPORT_KEYS = ["digest", "validation", "groups", "rating_count"]


def write_tables(directory, log, groups):
    directory.mkdir()
    log.to_parquet(directory / "log.parquet", index=False)
    groups.to_parquet(directory / "groups.parquet", index=False)
    return [directory / "log.parquet", "--user-groups", directory / "groups.parquet"]


def get_report(status):
    return {key: status[key] for key in REPORT_KEYS}


@pytest.mark.parametrize(
    "options",
    [
        ["--objective=plays", "--refit", "--half-life=3d", "--min-item-pairs=2"],
        ["--objective=ratings"],
    ],
)
def test_the_model_is_that_of_a_log_without_the_users(shared_cluster, tmp_path, options):
    # An item that only a deleted user has played is gone too.
    log = pd.concat([LOG, LOG[:1].assign(user_id=DELETED[0], item_id=10**6)])
    others = [table[~table.user_id.isin(DELETED)] for table in (log, GROUPS)]
    job = [*JOB, *options]
    inputs = write_tables(tmp_path / "others", *others)
    expected = run_dsgd_json("train", *inputs, *job, "--output", tmp_path / "expected")

    (tmp_path / "deleted").write_text("\n".join(map(str, [*DELETED, *range(10**6, 2 * 10**6)])))
    job += [
        *write_tables(tmp_path / "all", log, GROUPS),
        "--exclude-user-file",
        tmp_path / "deleted",
    ]
    for status in [
        run_dsgd_json("train", *job, "--output", tmp_path / "model"),
        shared_cluster.run_json("submit", *job, "--model", options[0][12:], "--wait"),
    ]:
        assert get_report(status) == get_report(expected)
        assert status["dataset"]["excluded_user_count"] == len(DELETED)
        assert "--exclude-user-file" not in str(status["warnings"])


@pytest.mark.parametrize("content", ["user_id\n7003\n7010\n", ""], ids=["other-ids", "empty"])
def test_a_list_without_a_user_of_the_input_gets_a_warning(shared_cluster, tmp_path, content):
    (tmp_path / "deleted").write_text(content)
    job = [*write_tables(tmp_path / "all", LOG, GROUPS), *JOB, "--objective=plays"]
    job += ["--exclude-user-file", tmp_path / "deleted"]
    submit = ["submit", *job, "--model=unmatched", "--wait"]
    for result in [
        run_dsgd("train", *job, "--output", tmp_path / "model"),
        shared_cluster.run(*submit),
        shared_cluster.run(*submit),  # It reuses what the first has stored.
    ]:
        assert result.stderr.count("warning: no user of --exclude-user-file") == bool(content)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("ids.csv", '\ufeffuser_id\r\n3\r\n\r\n 10 \r\n17.0\r\n"24"\r\n3'),
        ("users.ids.json", json.dumps(["3", "10", "17", "24"])),
    ],
)
def test_lists_are_read_as_users_save_them(tmp_path, monkeypatch, name, content):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    (tmp_path / name).write_bytes(content.encode())
    rows, model = LOG[["user_id", "item_id"]], tmp_path / "model"
    options = {"objective": "plays", "rank": 4, "exclude_user_file": tmp_path / name}
    assert dsgd.train(rows, model, **options)["dataset"]["excluded_user_count"] == 4
    expected_users = set(LOG.user_id) - {3, 10, 17, 24}
    assert set(dsgd.load_factors(model).users.ids) == expected_users

    output = tmp_path / "refresh"
    dsgd.Model(model).write_refresh(rows, output, exclude_user_file=tmp_path / name)
    assert set(dsgd.load_factors(output).users.ids) == expected_users


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (None, "cannot read"),
        (b"user_id,deleted_at\n3,2027-01-01\n", 'line 2: "3,2027-01-01" is read as'),
        (b'"3","2027-01-01"\n', 'may mean the id "3"'),
        (b"3\nuser-10\n", 'line 2: "user-10" is not an integer'),
        ("3\n".encode("utf-16"), "is not UTF-8 text"),
        ("\n".join(map(str, range(700))).encode(), "leaves no user for training"),
    ],
    ids=["missing", "columns", "quoted-columns", "text", "utf-16", "all-users"],
)
def test_a_list_that_cannot_be_applied_fails_the_job(shared_cluster, tmp_path, content, message):
    if content:
        (tmp_path / "deleted").write_bytes(content)
    job = [*write_tables(tmp_path / "all", LOG, GROUPS), *JOB, "--objective=plays"]
    job += ["--exclude-user-file", tmp_path / "deleted"]
    result = run_dsgd("train", *job, "--output", tmp_path / "model", expected_exit_code=1)
    assert message in result.stderr
    result = shared_cluster.run("submit", *job, "--model=bad", "--wait", expected_exit_code=1)
    assert message in result.stderr


def list_files_with(directories, text):
    paths = (path for directory in directories for path in directory.rglob("*"))
    try:
        return [path for path in paths if path.is_file() and text in path.read_bytes()]
    except FileNotFoundError as error:
        return [error.filename]


def test_the_last_copy_goes_with_the_last_version_that_had_the_user(start_cluster, tmp_path):
    # Random text, which no compression hides.
    names = [np.random.default_rng(user).bytes(16).hex() for user in range(700)]
    log, root = tmp_path / "log", tmp_path / "published"
    LOG.assign(user_id=np.take(names, LOG.user_id), time=LOG.time.astype(str)).to_parquet(
        log, partition_cols=["time"], index=False
    )
    cluster = start_cluster(3, "--meta-nodes", 1)
    directories = [root, *map(cluster.get_data_directory, cluster.list_workers())]
    job = ["submit", log, *JOB, "--objective=plays", "--model=m", "--wait", "--warm-start=m"]
    job += ["--publish", root / "{version}", "--publish-top-k=3", "--keep-versions=2"]
    job += ["--exclude-user-file", tmp_path / "deleted"]
    (tmp_path / "deleted").write_text("")
    cluster.run(*job)
    deleted_name, kept_name = names[3].encode(), names[4].encode()
    wait_until(lambda: "segments" in str(list_files_with(directories, deleted_name)))

    (tmp_path / "deleted").write_bytes(deleted_name)
    for _ in range(2):
        status = cluster.run_json(*job)
        assert status["dataset"]["reused_partition_count"] == 10
        assert status["dataset"]["excluded_user_count"] == 1
    wait_until(lambda: not list_files_with(directories, deleted_name))
    assert "segments" in str(list_files_with(directories, kept_name))
