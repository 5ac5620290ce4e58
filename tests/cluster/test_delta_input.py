"""Delta tables that deltalake wrote, and the file lists that name their live files."""
# ruff: noqa: F811

import json
import struct

import dsgd
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from support.local_cluster import run_dsgd, run_dsgd_json
from support.s3_server import s3_server  # noqa: F401
from support.tables import ROWS, train_digest  # noqa: F401

pytestmark = pytest.mark.usefixtures("train_digest")

LIVE_ROWS = ROWS.filter(pc.field("item_id") != 3)
Z85_DIGITS = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"


def write_table(location):
    write_deltalake(location, ROWS, partition_by=["day", "hour", "region"])
    DeltaTable(location).delete("item_id = 3")
    DeltaTable(location).create_checkpoint()
    return DeltaTable(location)


def test_reads_the_rows_of_a_version(tmp_path, train_digest):
    table = write_table(tmp_path / "my table")
    assert train_digest(table) == train_digest(LIVE_ROWS)
    model = dsgd.Model(tmp_path / "model")
    assert model.evaluate(None, table)["rmse"] == pytest.approx(
        model.evaluate(None, LIVE_ROWS)["rmse"]
    )
    table.load_as_version(0)
    assert train_digest(table) == train_digest(ROWS)
    DeltaTable(tmp_path / "my table").vacuum(
        0, dry_run=False, enforce_retention_duration=False, full=True
    )
    with pytest.raises(dsgd.DsgdError, match="not found"):
        train_digest(table)
    with pytest.raises(dsgd.DsgdError, match="write_file_list"):
        train_digest(tmp_path / "my table")


@pytest.mark.parametrize("time_column", ["day", "hour"])
def test_a_partition_value_is_a_time(tmp_path, train_digest, time_column):
    window = {"time_column": time_column, "since": "2026-01-02", "half_life": "1d"}
    table = write_table(tmp_path / "table")
    assert train_digest(table, **window) == train_digest(LIVE_ROWS, **window)


def test_reads_a_table_and_its_list_from_s3(s3_server, monkeypatch, train_digest):
    for name, value in (s3_server.make_environment() | {"AWS_ALLOW_HTTP": "true"}).items():
        monkeypatch.setenv(name, value)
    table = write_table(f"s3://{s3_server.bucket}/table")
    location = f"s3://{s3_server.bucket}/table.files.json"
    dsgd.write_file_list(table, location)
    assert train_digest(location) == train_digest(LIVE_ROWS)


def test_a_cluster_reads_only_files_under_its_roots(start_cluster, tmp_path, train_digest):
    root = tmp_path / "root"
    table = write_table(root / "table")
    cluster = start_cluster(3, "--allowed-root", root)
    client = dsgd.Cluster(cluster.cluster_file, staging_directory=root)
    job = client.submit(table, "delta", rank=4, request_id="first")
    assert client.submit(table, "delta", rank=4, request_id="first").job_id == job.job_id
    assert job.wait(progress=False)["digest"] == train_digest(LIVE_ROWS)
    assert not list(root.glob("*.files.json"))

    path = root / "outside.files.json"
    dsgd.write_file_list(write_table(tmp_path / "outside"), path)
    with pytest.raises(dsgd.DsgdError, match="outside the allowed roots"):
        client.submit(path, "outside").wait(progress=False)


def test_refuses_deletion_vectors_only_if_a_file_has_one(tmp_path, train_digest):
    path = tmp_path / "table"
    write_deltalake(path, ROWS, configuration={"delta.enableDeletionVectors": "true"})
    assert train_digest(DeltaTable(path)) == train_digest(ROWS)
    # deltalake writes no deletion vector, so this commit adds an inline one that deletes row 5.
    lines = (path / f"_delta_log/{0:020}.json").read_text().splitlines()
    [added] = [action["add"] for action in map(json.loads, lines) if "add" in action]
    bitmap = struct.pack("<IQIIIHHIH2x", 1681511377, 1, 0, 12346, 1, 0, 0, 16, 5)
    encoded = "".join(
        Z85_DIGITS[word // 85**power % 85]
        for (word,) in struct.iter_unpack(">I", bitmap)
        for power in range(4, -1, -1)
    )
    vector = {"storageType": "i", "pathOrInlineDv": encoded, "sizeInBytes": 34, "cardinality": 1}
    actions = [
        {"remove": {"path": added["path"], "dataChange": True}},
        {"add": added | {"deletionVector": vector}},
    ]
    (path / f"_delta_log/{1:020}.json").write_text("\n".join(map(json.dumps, actions)))
    with pytest.raises(dsgd.DsgdError, match="with deletion vectors"):
        train_digest(DeltaTable(path))


def test_refuses_mapped_columns(tmp_path, train_digest):
    path = tmp_path / "table"
    write_deltalake(path, ROWS)
    # deltalake cannot enable column mapping, so this commit does.
    lines = (path / f"_delta_log/{0:020}.json").read_text().splitlines()
    [metadata] = [action["metaData"] for action in map(json.loads, lines) if "metaData" in action]
    schema = json.loads(metadata["schemaString"])
    for field_id, field in enumerate(schema["fields"], start=1):
        field["metadata"] = {
            "delta.columnMapping.id": field_id,
            "delta.columnMapping.physicalName": field["name"],
        }
    metadata["schemaString"] = json.dumps(schema)
    metadata["configuration"] = {"delta.columnMapping.mode": "name"}
    actions = [{"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}, {"metaData": metadata}]
    (path / f"_delta_log/{1:020}.json").write_text("\n".join(map(json.dumps, actions)))
    with pytest.raises(dsgd.DsgdError, match="with mapped columns"):
        train_digest(DeltaTable(path))


def test_refuses_an_empty_table_and_values_as_partition_keys(tmp_path, train_digest):
    with pytest.raises(dsgd.DsgdError, match="no data files"):
        train_digest(DeltaTable.create(tmp_path / "empty", ROWS.schema))
    write_deltalake(tmp_path / "table", ROWS, partition_by=["value"])
    with pytest.raises(dsgd.DsgdError, match="is a partition key"):
        train_digest(DeltaTable(tmp_path / "table"), objective="plays")


def test_the_cli_takes_partition_values_from_the_list(tmp_path, train_digest):
    (tmp_path / "day=1999-01-01").mkdir()
    files = []
    for index, day in enumerate(ROWS["day"].unique()):
        name = f"day=1999-01-01/{index}.parquet"
        rows = ROWS.filter(pc.field("day") == day).drop_columns("day")
        pq.write_table(rows.replace_schema_metadata({"iceberg.schema": "{}"}), tmp_path / name)
        files.append({"path": name, "partition_values": {"day": str(day)}})
    path = tmp_path / "table.files.json"
    path.write_text(json.dumps({"files": files}))
    window = ["--time-column=day", "--since=2026-01-02"]
    status = run_dsgd_json("train", path, "--output", tmp_path / "actual", "--rank=4", *window)
    assert status["digest"] == train_digest(ROWS, time_column="day", since="2026-01-02")


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ('{"files": [', "parse error"),
        ('{"files": ["a"]}', 'expected {"files": [{"path"'),
        ('{"files": [{"path": "a"}]}', "not found"),
        ('{"files": [{"path": "."}]}', "not a regular file"),
        ('{"files": [{"path": "a"}, {"path": "./a"}]}', "listed more than once"),
        ('{"files": [{"path": "a", "deletes": []}]}', '"deletes"'),
    ],
)
def test_refuses_a_malformed_list(tmp_path, content, cause):
    path = tmp_path / "table.files.json"
    path.write_text(content)
    result = run_dsgd("train", path, "--output", tmp_path / "model", expected_exit_code=1)
    assert cause in result.stderr
