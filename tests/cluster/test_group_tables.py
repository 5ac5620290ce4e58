"""No fault of --user-groups or --group-items widens what a user is recommended."""

import pandas as pd
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json

JOB = ["--objective=plays", "--rank=2", "--epochs=1"]
USERS = range(1, 61)
LICENSED = "group,item_id\nDE,1\n"


def format_groups(users, header="user_id,group"):
    return "".join(f"{line}\n" for line in [header, *(f"{user},DE" for user in users)])


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("group-tables")
    rows = "".join(f"{user},{item}\n" for user in USERS for item in (1, 2, 3))
    (path / "log.csv").write_text(f"user_id,item_id\n{rows}")
    run_dsgd("train", path / "log.csv", *JOB, "--output", path / "model")
    return path


def write_tables(tmp_path, files):
    for name, content in {"licensed/current/0.csv": LICENSED, **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    return ["--user-groups", tmp_path / "users", "--group-items", tmp_path / "licensed"]


@pytest.mark.parametrize(
    "files",
    [
        {"users/0.csv": format_groups(USERS[:45]), "users/1.csv": format_groups(map(float, USERS))},
        {"users/0.csv": format_groups((f"{user},1" for user in USERS), "profile,account,group")},
        {"users/0.csv": format_groups((f"{user},1" for user in USERS), "profile,user_id,group")},
    ],
    ids=["float-ids", "account-column", "user-column"],
)
def test_a_table_has_the_ids_of_the_log(directory, tmp_path, files):
    query = ["recommend", directory / "model", "--all-users", "--output", tmp_path / "table"]
    run_dsgd(*query, "--user-column=profile", *write_tables(tmp_path, files))
    assert list(map(list, pd.read_parquet(tmp_path / "table")["items"])) == [[1]] * len(USERS)


BAD_USER_GROUPS = {
    'no column matches "user_id"': {"0.csv": format_groups(USERS, "account_id,group")},
    "row 62: expected 2 columns": {"0.csv": format_groups(USERS) + "61,DE,Halle\n"},
    "row 62: the group is empty": {"0.csv": format_groups(USERS) + "61,\n"},
    "row 62: the id is not an integer": {"0.csv": format_groups([*USERS, "'61'"])},
    "does not fit the model's type int64": {"0.csv": format_groups([*USERS, 2**63])},
    "may have lost digits": {"0.csv": format_groups([*USERS, "1.2E7"])},
    "no user of --user-groups": {"0.csv": format_groups(range(100, 160))},
    "license.txt has the table's header": {
        "0.csv": format_groups(USERS[:30]),
        "license.txt": format_groups(USERS[30:]),
    },
}


@pytest.mark.parametrize("message", BAD_USER_GROUPS)
def test_a_table_that_would_lose_users_is_refused(directory, tmp_path, message):
    files = {f"users/{name}": content for name, content in BAD_USER_GROUPS[message].items()}
    options = ["--max-skipped-rows=9", *write_tables(tmp_path, files)]
    (tmp_path / "selected").write_text("1\n2\n")
    query, output = ["recommend", directory / "model", *options], ["--output", tmp_path / "output"]
    for command in [
        ["train", directory / "log.csv", *JOB, *options[:3], *output],
        [*query, "--all-users", *output],
        [*query, "--user-file", tmp_path / "selected", *output],
        [*query, "--user=1"],
    ]:
        assert message in run_dsgd(*command, expected_exit_code=1).stderr


def test_a_user_may_lack_a_group(directory, tmp_path):
    # The model's one user of the table is not in its first batch.
    files = {
        "users/0.csv": format_groups([*range(100, 70_000), 2]),
        "users/README.md": "It maps each user_id to a group\nand it is made anew each night\n",
    }
    result = run_dsgd_json(
        "recommend", directory / "model", "--user=1", *write_tables(tmp_path, files)
    )
    assert result["group"] is None and len(result["items"]) == 3
    assert "skipped 1 side file" in result["warnings"][0]


@pytest.mark.parametrize(
    "dates",
    [
        ("on=2026-06-01", "on=2027-01-30"),
        ("20260601", "20270130"),
        ("month=1", "month=2"),
        ("snapshot=1799366400", "snapshot=1799452800"),
        ("on=2027010800", "on=2027010900"),
        ("on=2027%2F01%2F08", "on=2027%2F01%2F09"),
        ("on=2027.01.08", "on=2027.01.09"),
        ("Day=08", "Day=09"),
        ("2027/01/08", "2027/01/09"),
        ("year=2026/month=1", "year=2027/month=1"),
    ],
)
def test_snapshots_of_licences_are_not_merged(directory, tmp_path, dates):
    paths = [f"licensed/{date}" for date in dates]
    write_tables(tmp_path, {f"{path}/0.csv": LICENSED for path in paths})
    query = ["recommend", directory / "model", "--user=1", "--group=DE", "--group-items"]
    result = run_dsgd(*query, tmp_path / "licensed", expected_exit_code=1)
    assert "no time window applies" in result.stderr
    assert len(run_dsgd_json(*query, tmp_path / paths[1])["items"]) == 1


def test_a_valid_table_is_read_as_it_is_written(tmp_path):
    files = {"log.csv": "user_id,item_id\n1,7.0\n1,8.0\n2,7.0\n2,9.0\n"}
    files["users/0.csv"] = "user_id,group\n1,premium\n2,premium+\n"
    for item in (7, 8):
        files[f"licensed/label=1000{item}/0.csv"] = f"group,item_id\npremium,{item}.0\n"
    files["licensed/current/0.csv"] = "group,item_id\npremium,7.0\n"
    options = write_tables(tmp_path, files)
    run_dsgd("train", tmp_path / "log.csv", *JOB, "--literal-ids", "--output", tmp_path / "model")
    result = run_dsgd_json("recommend", tmp_path / "model", "--user=1", *options)
    assert sorted(item["id"] for item in result["items"]) == ["7.0", "8.0"]


@pytest.mark.parametrize(("field", "expected_ids"), [("1.0", ["1", "2"]), ('"1.0"', ["2"])])
def test_a_float_id_matches_an_integer_beside_text_ids(tmp_path, field, expected_ids):
    files = {"log.csv": "user_id,item_id\n1,podcast\n1,1\n2,2\n2,3\n"}
    files["users/0.csv"] = format_groups([1, 2])
    files["licensed/current/0.csv"] = "group,item_id\nDE,2\n"
    files["licensed/current/1.csv"] = f"group,item_id\nDE,{field}\n"
    options = write_tables(tmp_path, files)
    run_dsgd("train", tmp_path / "log.csv", *JOB, "--output", tmp_path / "model")
    result = run_dsgd_json("recommend", tmp_path / "model", "--user=1", *options)
    assert sorted(item["id"] for item in result["items"]) == expected_ids


def test_a_negative_sentinel_is_no_signed_hash(tmp_path):
    files = {"log.csv": f"user_id,item_id\n{2**63},1\n{2**63},2\n1,1\n"}
    files["users/0.csv"] = format_groups([-1, 1, 2**63])
    options = write_tables(tmp_path, files)
    run_dsgd("train", tmp_path / "log.csv", *JOB, *options[:2], "--output", tmp_path / "model")
    query = ["recommend", tmp_path / "model", "--user=1", *options]
    assert run_dsgd_json(*query)["group"] == "DE"
    (tmp_path / "users/0.csv").write_text(format_groups([-(2**63), 1]))
    assert "does not fit the model's type uint64" in run_dsgd(*query, expected_exit_code=1).stderr


def test_a_float_id_selects_only_the_item_with_its_text(tmp_path):
    files = {"log.csv": "user_id,item_id\n1,podcast\n1,7\n2,7.0\n2,8\n"}
    files["users/0.csv"] = format_groups([1, 2])
    files["licensed/current/0.csv"] = "group,item_id\nDE,7.0\nDE,8\n"
    options = write_tables(tmp_path, files)
    run_dsgd("train", tmp_path / "log.csv", *JOB, "--output", tmp_path / "model")
    result = run_dsgd_json("recommend", tmp_path / "model", "--user=1", *options)
    assert sorted(item["id"] for item in result["items"]) == ["7.0", "8"]


UUID = "0a1b2c3d-0000-4000-8000-00000000cdef"
TEXT_USERS = [f"user-{user}" for user in USERS]


def write_text_users(tmp_path, log_users, table_users):
    rows = "".join(f"{user},{item}\n" for user in TEXT_USERS + log_users for item in (1, 2))
    files = {"log.csv": f"user_id,item_id\n{rows}"}
    files["users/0.csv"] = format_groups(TEXT_USERS + table_users)
    return write_tables(tmp_path, files)


@pytest.mark.parametrize(
    ("user", "table_user"),
    [
        (UUID, UUID.upper()),
        (UUID.upper(), UUID),
        (UUID.replace("-", ""), f"{{{UUID.upper()}}}"),
        ("ada@example.org", "Ada@example.org"),
        ("007", "7"),
        ("7", "7.0"),
    ],
)
def test_some_text_ids_in_another_spelling_lift_no_restriction(tmp_path, user, table_user):
    options = write_text_users(tmp_path, [user], [table_user])
    train = ["train", tmp_path / "log.csv", *JOB, "--grid-size=7"]
    run_dsgd(*train, "--output", tmp_path / "model")
    query, output = ["recommend", tmp_path / "model", *options], ["--output", tmp_path / "output"]
    for command in [
        [*train, *options[:2], *output],
        [*query, "--all-users", *output],
        [*query, "--user", user],
    ]:
        error = run_dsgd(*command, expected_exit_code=1).stderr
        assert f'the id "{table_user}", but no row for the user "{user}"' in error


@pytest.mark.parametrize(
    ("log_users", "options"), [(["Ada", "ada"], []), (["Ada"], ["--literal-ids"])]
)
def test_users_may_differ_only_in_letter_case(tmp_path, log_users, options):
    options = [*options, *write_text_users(tmp_path, log_users, ["ada"])[:2]]
    run_dsgd("train", tmp_path / "log.csv", *JOB, *options, "--output", tmp_path / "model")
    assert run_dsgd_json("recommend", tmp_path / "model", "--user=Ada", *options)["group"] is None


def test_workers_find_the_other_spelling_of_a_user(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes=1", "--threads=1")
    for user in ["ada", "grace", "edsger", "barbara"]:
        options = write_text_users(tmp_path, [user], [user.upper()])
        job = ["submit", tmp_path / "log.csv", *JOB, "--grid-size=6", "--model=m", "--wait"]
        result = cluster.run(*job, *options[:2], expected_exit_code=1)
        assert f'no row for the user "{user}"' in result.stderr
