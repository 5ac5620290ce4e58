"""Frames, tables and ids reach the executable with the values that they have in Python."""
# ruff: noqa: F811

import enum
import os
import subprocess
import sys
import uuid
from decimal import Decimal

import dsgd
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from support.local_cluster import REPOSITORY, run_dsgd_json
from support.tables import ROWS, train_digest  # noqa: F401

RATINGS = ROWS.select(["user_id", "item_id", "value"])
LARGE_IDS = [(user + 1) * 7**40 for user in ROWS["user_id"].to_pylist()]
UUIDS = [uuid.UUID(int=number) for number in LARGE_IDS]
TEXT_IDS = list(map(str, UUIDS))
POLARS_USERS = {
    "UUID objects": pl.Series(UUIDS, dtype=pl.Object),
    "string objects": pl.Series(TEXT_IDS, dtype=pl.Object),
    "categorical": pl.Series(TEXT_IDS, dtype=pl.Categorical),
    "enum": pl.Series(TEXT_IDS, dtype=pl.Enum(sorted(set(TEXT_IDS)))),
    "int128": pl.Series(LARGE_IDS, dtype=pl.Int128),
}


@pytest.mark.parametrize("users", POLARS_USERS.values(), ids=POLARS_USERS)
def test_polars_ids_are_their_text(train_digest, users):
    expected = train_digest(RATINGS.set_column(0, "user_id", [list(map(str, users))]))
    assert train_digest(pl.from_arrow(RATINGS).with_columns(user_id=users)) == expected


def test_dictionaries_that_parquet_cannot_store(train_digest):
    expected = train_digest(RATINGS.set_column(0, "user_id", [TEXT_IDS]))
    frame = RATINGS.to_pandas().assign(user_id=pd.Categorical(UUIDS))
    assert train_digest(frame.assign(bucket=pd.cut(frame.value, 2))) == expected
    frame = pl.from_arrow(RATINGS).with_columns(user_id=POLARS_USERS["categorical"])
    assert train_digest(pa.table(frame)) == expected


def test_a_column_that_parquet_cannot_store_is_a_usage_error(train_digest):
    type_codes = pa.array([0] * len(RATINGS), pa.int8())
    column = pa.UnionArray.from_sparse(type_codes, [type_codes])
    with pytest.raises(dsgd.UsageError, match="cast or drop"):
        train_digest(RATINGS.append_column("other", column))


def test_a_mixed_column_is_not_coerced_to_its_first_type(train_digest):
    frame = ROWS.to_pandas().astype({"user_id": str})
    first, second = frame[:57], frame[57:]
    window = {"time_column": "hour", "since": "2026-01-02", "time_format": "s"}
    for columns in [
        {"hour": second.hour.map(lambda time: int(time.timestamp()))},
        {"user_id": (second.user_id + ".00").map(Decimal)},
    ]:
        mixed_frame = pd.concat([first, second.assign(**columns)])
        assert train_digest(mixed_frame, **window) == train_digest(frame, **window)
    mixed_frame = pd.concat([first, second.assign(user_id=2.0**60)])
    with pytest.warns(match="too large for a float"):
        with pytest.raises(dsgd.DsgdError, match="user id is null"):
            train_digest(mixed_frame)
        assert train_digest(frame.assign(note=mixed_frame.user_id)) == train_digest(frame)


def test_mixed_categories_are_not_coerced_to_their_first_type(train_digest):
    frame = ROWS.to_pandas()
    times = [*frame.hour[:57], *(int(time.timestamp()) for time in frame.hour[57:])]
    window = {"time_column": "hour", "since": "2026-01-02", "time_format": "s"}
    mixed_frame = frame.assign(hour=pd.Series(times, dtype=object).astype("category"))
    assert train_digest(mixed_frame, **window) == train_digest(frame, **window)


UserEnum = enum.Enum("UserEnum", {f"U{text}": text for text in TEXT_IDS}, type=str)


@pytest.mark.parametrize(
    ("name", "values", "convert_value"),
    [
        ("user_id", TEXT_IDS, UserEnum),
        ("user_id", [text.encode() for text in TEXT_IDS], bytearray),
        ("user_id", UUIDS, lambda value: value.bytes),
        ("value", [number % 2 == 0 for number in LARGE_IDS], np.bool_),
    ],
)
def test_equal_values_of_two_types_stay_equal(train_digest, name, values, convert_value):
    frame = RATINGS.to_pandas().assign(**{name: values})
    column = pd.Series([*values[:57], *map(convert_value, values[57:])], dtype=object)
    assert train_digest(frame.assign(**{name: column})) == train_digest(frame)


def test_an_object_without_text_is_no_id(train_digest):
    objects = [object() for _ in range(len(RATINGS))]
    assert train_digest(RATINGS.to_pandas().assign(other=objects)) == train_digest(RATINGS)
    with pytest.raises(dsgd.DsgdError, match="user"):
        train_digest(RATINGS.to_pandas().assign(user_id=objects))


def test_column_indexes_count_the_partition_columns_of_a_table(train_digest, tmp_path):
    rows = ROWS.select(["day", "user_id", "item_id", "value"]).append_column("other", ROWS[1])
    write_deltalake(tmp_path / "table", rows, partition_by=["day"])
    table = DeltaTable(tmp_path / "table")
    options = {"user_column": 1, "item_column": 2, "value_column": 3}
    assert train_digest(table, **options) == train_digest(rows, **options)
    with pytest.raises(dsgd.DsgdError, match='"day" is a partition key'):
        train_digest(table, time_column=0)


def test_another_column_does_not_replace_a_partition_column(train_digest, tmp_path):
    rows = RATINGS.append_column("artist_id", ROWS["value"])
    write_deltalake(tmp_path / "table", rows, partition_by=["item_id"])
    with pytest.raises(dsgd.DsgdError, match='both the partition key "item_id" and'):
        train_digest(DeltaTable(tmp_path / "table"))


SPECIAL_IDS = ["\ufeffb", "line\nbreak", "a\rb", "[unknown]", "[a,b]", "[[aa]]", "[]", "{}", "%%"]


@pytest.mark.parametrize("special_id", SPECIAL_IDS)
def test_an_id_reaches_a_query_unchanged(train_digest, tmp_path, special_id):
    other_ids = ["a", "b", "unknown", "[a]"]
    ids = [special_id, *other_ids]
    rows = [(user, item, len(user + item) % 3) for user in ids for item in ids]
    train_digest(pd.DataFrame(rows, columns=RATINGS.column_names))
    model = dsgd.Model(tmp_path / "model")
    assert model.recommend_for_users(ids)["id"].to_pylist() == ids
    command = ["recommend", tmp_path / "model"]
    for result in [
        model.recommend(special_id, exclude=[special_id]),
        model.recommend_for_new_user({special_id: 3}),
        run_dsgd_json(*command, "--user", special_id, "--exclude", special_id),
        run_dsgd_json(*command, "--user=a", f"--exclude={special_id}", "--exclude=absent"),
    ]:
        assert sorted(item["id"] for item in result["items"]) == sorted(other_ids)
    assert not model.find_similar_items(special_id)["fallback"]


def test_a_table_may_hold_over_2_gib_of_item_ids(train_digest, tmp_path):
    items = [f"t{index:01023}" for index in range(1000)]
    train_digest(pa.table({"user_id": [1, 2] * 500, "item_id": items, "value": [1, 5] * 500}))
    model = dsgd.Model(tmp_path / "model")
    expected = model.recommend_for_users([2], top_k=1000)
    table = model.recommend_for_users([1] * 2100 + [2], top_k=1000)
    assert table.num_rows == 2101 and table[2100:].equals(expected)


def test_a_table_has_a_row_for_each_spelling_of_an_id(train_digest, tmp_path):
    train_digest(RATINGS)
    table = dsgd.Model(tmp_path / "model").recommend_for_users(["7.0", 3, " 5", 999])
    assert table["id"].to_pylist() == [7, 3, 5]


@pytest.mark.parametrize("name", ["plays.csv", "plays.parquet"])
def test_faiss_example_excludes_played_tracks_with_float_ids(train_digest, tmp_path, name):
    plays = RATINGS.to_pandas().astype(float)
    (plays.to_csv if name.endswith("csv") else plays.to_parquet)(tmp_path / name, index=False)
    example = [sys.executable, REPOSITORY / "examples/plays_to_faiss.py", name]
    output = subprocess.check_output(
        [*example, "--index=tracks.faiss", "--user=7"],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python")},
    )
    expected = set(plays.item_id) - set(plays.item_id[plays.user_id == 7])
    assert set(map(int, output.split()[::2])) == expected


def test_a_retry_with_the_generated_request_id_returns_the_job(
    train_digest, start_cluster, tmp_path
):
    nodes = start_cluster(3, "--meta-nodes", 1)
    cluster = dsgd.Cluster(nodes.cluster_file, staging_directory=tmp_path)
    job = cluster.submit(RATINGS, "retried", rank=4)
    request_id = nodes.run_json("job", "status", job.job_id)["request_id"]
    retried_job = cluster.submit(RATINGS, "retried", rank=4, request_id=request_id)
    assert retried_job.job_id == job.job_id
    assert retried_job.wait(progress=False)["digest"] == train_digest(RATINGS)


def test_a_table_in_several_files_gives_the_same_model(train_digest, monkeypatch):
    # Two files have the same content, and each pair has a different value in a later file.
    other_values = RATINGS.set_column(2, "value", [RATINGS["value"].to_pylist()[::-1]])
    table = pa.concat_tables([RATINGS, RATINGS, other_values, RATINGS[:5]])
    expected = train_digest(table)
    monkeypatch.setattr("dsgd._inputs.MIN_FILE_ROW_COUNT", len(RATINGS))
    assert train_digest(table) == expected
    monkeypatch.setattr("dsgd._inputs.MIN_FILE_ROW_COUNT", 1)
    assert train_digest(table) == expected


def test_an_error_in_a_later_file_has_the_row_offset(monkeypatch, tmp_path):
    monkeypatch.setattr("dsgd._inputs.MIN_FILE_ROW_COUNT", 50)
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    users = RATINGS["user_id"].to_pylist()
    users[52] = None
    with pytest.raises(dsgd.DsgdError, match=r"after-row-50\.parquet.*row 3\b"):
        dsgd.train(RATINGS.set_column(0, "user_id", [users]), tmp_path / "model", progress=False)
    assert not list(tmp_path.glob("*dsgd-*"))
