"""Training and queries read the same spellings of an id, and name what they cannot read."""

import pandas as pd
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json

HEADER = "user_id,item_id,value\n"
FLOAT_ROWS = "".join(
    f"{user}.0,{item}.0,{user * item % 5}\n" for user in (1, 2, 3) for item in range(501, 507)
)


def write_training_command(directory, rows):
    (directory / "rows.csv").write_text(HEADER + rows)
    return [
        "train",
        directory / "rows.csv",
        "--output",
        directory / "model",
        "--overwrite",
        "--rank=2",
    ]


def list_item_ids(result):
    return sorted(item["id"] for item in result["items"])


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("float-ids")
    run_dsgd(*write_training_command(directory, FLOAT_ROWS))
    return directory / "model"


@pytest.mark.parametrize("text", ["501.0\n502.00\n", ' 501\t\n"502"\n', "501\r502\r"])
def test_exclude_file_has_the_ids_of_training(model, tmp_path, text):
    (tmp_path / "ids").write_text(text)
    options = ["--exclude-file", tmp_path / "ids"]
    result = run_dsgd_json("recommend", model, "--user=1", *options)
    assert list_item_ids(result) == [503, 504, 505, 506] and "warnings" not in result
    assert list_item_ids(run_dsgd_json("similar", model, "--item=506", *options)) == [503, 504, 505]
    (tmp_path / "users").write_text("2.0\n")
    options += ["--user-file", tmp_path / "users", "--output", tmp_path / "table"]
    run_dsgd("recommend", model, *options)
    [row] = pd.read_parquet(tmp_path / "table").to_dict("records")
    assert (row["id"], sorted(row["items"])) == (2, [503, 504, 505, 506])


@pytest.mark.parametrize(
    "query", ["recommend --user=1{}", "recommend --fold-in=501{}=4", "similar --item=501{}"]
)
def test_queried_id_may_have_a_zero_fraction(model, query):
    expected = run_dsgd_json(*query.format("").split(), "--top-k=9", model)
    assert run_dsgd_json(*query.format(".0").split(), "--top-k=9", model) == expected


def test_ids_may_have_a_decimal_comma(tmp_path):
    def train(users, **run_options):
        lines = ["user_id;item_id;value", *(f"{user};1;2,5" for user in users), "9;2;1"]
        (tmp_path / "rows.csv").write_text("\n".join(lines))
        output = ["--output", tmp_path / "model", "--overwrite", "--rank=2"]
        return run_dsgd_json("train", tmp_path / "rows.csv", *output, **run_options)

    assert train(["7", "7,0", "7,00", "8,0"])["dataset"]["user_count"] == 3
    assert train(["1", "1,000"])["dataset"]["user_count"] == 3
    for rounded in ("1,23457E+15", "1,2E7", "9007199254740994,0"):
        assert rounded in train(["7", rounded], expected_exit_code=1)["error"]


def test_excluded_text_among_integer_ids_is_refused(model, tmp_path):
    (tmp_path / "ids").write_text("item_id\n502\n501,Title\n999\n")
    query = ["recommend", model, "--user=1", "--exclude-file", tmp_path / "ids"]
    assert 'line 3: "501,Title" is not an integer' in run_dsgd(*query, expected_exit_code=1).stderr


def test_text_id_of_the_model_is_taken_literally(tmp_path):
    items = ["a", '"""a"""', "b", '" b"', '"c,d"', "7", "7.0"]
    rows = "".join(f"1,{item},{len(item)}\n" for item in items)
    run_dsgd(*write_training_command(tmp_path, rows))
    (tmp_path / "ids").write_text('"a"\n b\n"c,d"\n7.0\n')
    options = ["--user=1", "--exclude-file", tmp_path / "ids"]
    assert list_item_ids(run_dsgd_json("recommend", tmp_path / "model", *options)) == [
        "7",
        "a",
        "b",
    ]


@pytest.mark.parametrize(
    "text", ["user_id,item_id\n1,501\n", "user_id,item_id,seconds\n1,501,9\n", "1,501\n"]
)
def test_exclude_rated_needs_no_values(model, tmp_path, text):
    (tmp_path / "seen").write_text(text)
    command = ["recommend", model, "--exclude-rated", tmp_path / "seen"]
    assert list_item_ids(run_dsgd_json(*command, "--user=1")) == [502, 503, 504, 505, 506]
    summary = run_dsgd_json(*command, "--all-users", "--output", tmp_path / "table")
    assert summary["excluded_rated_count"] == 1


def test_a_list_of_ids_in_utf_16_is_refused(model, tmp_path):
    (tmp_path / "ids.txt").write_text("501\n502\n", encoding="utf-16")
    query = ("recommend", model, "--user=1", "--exclude-file", tmp_path / "ids.txt")
    assert "save it as UTF-8" in run_dsgd(*query, expected_exit_code=2).stderr
