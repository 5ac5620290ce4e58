"""Iceberg tables that PyIceberg wrote. `make test-iceberg` runs them."""
# ruff: noqa: F811

import dsgd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from support.tables import ROWS, train_digest  # noqa: F401

sql_catalog = pytest.importorskip("pyiceberg.catalog.sql")
manifest = pytest.importorskip("pyiceberg.manifest")


@pytest.fixture
def table(tmp_path):
    catalog = sql_catalog.SqlCatalog(
        "test", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{tmp_path}/warehouse"
    )
    catalog.create_namespace("music")
    return catalog.create_table("music.ratings", ROWS.schema)


def test_reads_the_rows_of_a_snapshot(table, train_digest, shared_cluster):
    table.append(ROWS[:60])
    with table.update_spec() as update:
        update.add_identity("day").add_identity("region")
    table.append(ROWS[60:])
    snapshot_id = table.current_snapshot().snapshot_id
    table.delete("item_id = 3")
    live_rows = ROWS.filter(pc.field("item_id") != 3)
    window = {"time_column": "day", "since": "2026-01-02"}
    assert train_digest(table, **window) == train_digest(live_rows, **window)
    assert train_digest(table.scan(snapshot_id=snapshot_id)) == train_digest(ROWS)
    job = dsgd.Cluster(shared_cluster.cluster_file).submit(table, "iceberg", rank=4)
    assert job.wait(progress=False)["digest"] == train_digest(live_rows)


@pytest.mark.parametrize(
    "options", [{"row_filter": "value > 2"}, {"limit": 5}, {"selected_fields": ("user_id",)}]
)
def test_refuses_a_scan_of_part_of_a_snapshot(table, train_digest, options):
    table.append(ROWS)
    with pytest.raises(dsgd.UsageError, match="must not set"):
        train_digest(table.scan(**options))


@pytest.mark.parametrize("is_imported", [False, True])
def test_refuses_renamed_columns_until_the_files_are_rewritten(
    table, train_digest, tmp_path, is_imported
):
    if is_imported:
        pq.write_table(ROWS, tmp_path / "imported.parquet")
        table.add_files([str(tmp_path / "imported.parquet")])
    else:
        table.append(ROWS)
    table.update_schema().union_by_name(pa.schema({"device": pa.string()})).commit()
    assert train_digest(table) == train_digest(ROWS)
    for names in [("user_id", "other"), ("item_id", "user_id"), ("other", "item_id")]:
        table.update_schema().rename_column(*names).commit()
        if is_imported and names[0] == "other":
            # After the complete swap, Iceberg too resolves an imported file's columns by name.
            assert train_digest(table) == train_digest(table.scan().to_arrow())
            continue
        with pytest.raises(dsgd.DsgdError, match="with mapped columns"):
            train_digest(table)
    table.overwrite(ROWS)
    assert train_digest(table) == train_digest(ROWS)


def test_refuses_delete_files(table, train_digest, tmp_path):
    table.append(ROWS)
    [task] = table.scan().plan_files()
    path = tmp_path / "deletes.parquet"
    pq.write_table(pa.table({"file_path": [task.file.file_path], "pos": [5]}), path)
    # Table.delete rewrites data files, so the delete file is committed directly.
    delete_file = manifest.DataFile.from_args(
        content=manifest.DataFileContent.POSITION_DELETES,
        file_path=str(path),
        file_format=manifest.FileFormat.PARQUET,
        partition=task.file.partition,
        record_count=1,
        file_size_in_bytes=path.stat().st_size,
    )
    delete_file.spec_id = task.file.spec_id
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(delete_file)
    assert len(table.scan().to_arrow()) == len(ROWS) - 1
    with pytest.raises(dsgd.DsgdError, match="with delete files"):
        train_digest(table)


def test_refuses_a_data_directory_apart_from_the_metadata(table, train_digest, tmp_path):
    with table.transaction() as transaction:
        transaction.set_properties({"write.data.path": f"file://{tmp_path}/data"})
    table.append(ROWS)
    table.delete("item_id = 3")
    with pytest.raises(dsgd.DsgdError, match="data file of an Iceberg table"):
        train_digest(tmp_path / "data")
    assert train_digest(table) == train_digest(ROWS.filter(pc.field("item_id") != 3))


def test_column_indexes_follow_the_order_of_the_schema(table, train_digest):
    table.append(ROWS)
    table.update_schema().move_first("item_id").commit()
    assert train_digest(table, user_column=1, item_column=0) == train_digest(ROWS)
