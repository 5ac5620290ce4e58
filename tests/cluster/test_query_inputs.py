"""Queries check their inputs and ids as training does."""

import pytest
from support.local_cluster import run_dsgd, run_dsgd_json

HEADER = "user_id,item_id,value\n"
ITEMS = ["a", "a=2", "b", "c", "track?id=7"]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    path = tmp_path_factory.mktemp("queries") / "plays.csv"
    path.write_text(HEADER + "".join(f"{user},{item},1\n" for user in range(4) for item in ITEMS))
    run_dsgd("train", path, "--objective=plays", "--rank=4", "--output", path.parent / "model")
    return path.parent / "model"


def write_rows(path, rows):
    path.write_text(HEADER + rows)
    return path


def list_items(result):
    return sorted(item["id"] for item in result["items"])


def test_the_limit_of_skipped_rows_covers_all_files(model, tmp_path):
    paths = [write_rows(tmp_path / item, f"1,{item},1\n1\n") for item in ("a", "b")]
    evaluate = ["evaluate", model, "--train", paths[0], "--test", paths[1]]
    recommend = ["recommend", model, "--exclude-rated", *paths]
    rankings = [[*recommend, "--user=1"], [*recommend, "--all-users", "--output", tmp_path / "out"]]
    for command in [evaluate, *rankings]:
        error = run_dsgd(*command, "--max-skipped-rows=1", expected_exit_code=1).stderr
        assert "more than max_skipped_rows=1" in error
    assert run_dsgd_json(*evaluate, "--max-skipped-rows=2")["malformed_row_count"] == 2
    for command in rankings:
        [warning] = run_dsgd_json(*command, "--max-skipped-rows=2")["warnings"]
        assert "skipped 2 malformed rows" in warning


def test_a_rated_item_needs_no_valid_value(model, tmp_path):
    options = ["--exclude-rated", write_rows(tmp_path / "rated", "1,a,1\n1,b,\n")]
    result = run_dsgd_json("recommend", model, "--user=1", *options, "--max-skipped-rows=1")
    assert list_items(result) == ["a=2", "c", "track?id=7"]


def test_excluded_ids_do_not_hide_a_rated_input_without_a_match(model, tmp_path):
    command = ["recommend", model, "--all-users", "--output", tmp_path / "out", "--exclude=a"]
    for rows, exit_code in [("1,other,1\n", 1), ("99,a,1\n", 1), ("1,a,1\n", 0)]:
        path = write_rows(tmp_path / "rated", rows)
        result = run_dsgd(*command, "--exclude-rated", path, expected_exit_code=exit_code)
        assert "check --user-column and --item-column" in result.stderr


def test_fold_in_of_an_id_with_an_equals_sign(model):
    command = ["recommend", model, "--fold-in"]
    assert run_dsgd_json(*command, "track?id=7") == run_dsgd_json(*command, "track?id=7=1")
    assert "is ambiguous" in run_dsgd(*command, "a=2", expected_exit_code=2).stderr
    assert list_items(run_dsgd_json(*command, "a=2=1", "a=2e0")) == ITEMS[2:]


def test_many_excluded_items_are_no_sign_of_wrong_columns(model, tmp_path):
    (tmp_path / "users").write_text("1\n")
    rated = write_rows(tmp_path / "rated", "".join(f"1,{item},1\n" for item in ITEMS))
    command = ["recommend", model, "--user-file", tmp_path / "users", "--output", tmp_path / "out"]
    result = run_dsgd_json(*command, "--exclude", *ITEMS[:4], "--exclude-rated", rated)
    assert "warnings" not in result
