"""Which files an input is, and how their bytes and Parquet types are read."""

import bz2
import hashlib
import json
import uuid

import dsgd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json

USERS = [1 + index * 7 % 31 for index in range(160)]
ITEMS = [1000 + index % 13 for index in range(160)]
PLAYS = [1 + index % 4 for index in range(160)]
WINDOW = ["--time-column=day", "--since=2026-12-02", "--until=2026-12-03"]
STRUCT_OPTIONS = ["--user-column=user.id", "--item-column=Event.Track.id"]


def create_table(users=USERS, **columns):
    return pa.table({"user_id": users, "item_id": ITEMS, "plays": PLAYS, **columns})


def format_csv(table):
    rows = [table.column_names, *(row.values() for row in table.to_pylist())]
    return "".join(",".join(map(str, row)) + "\n" for row in rows).encode()


def add_field_ids(table, footer=None, first_id=1):
    fields = [
        field.with_metadata({"PARQUET:field_id": str(field_id)})
        for field_id, field in enumerate(table.schema, start=first_id)
    ]
    return table.cast(pa.schema(fields, footer))


def create_struct_table(users):
    rows = [
        {
            "user": user and {"tier": "free", "id": user},
            "event": {"track": {"id": item}, "n": plays},
        }
        for user, item, plays in zip(users, ITEMS, PLAYS, strict=True)
    ]
    return pa.Table.from_pylist(rows)


def create_sink(content, missing_name, present_name):
    entries = (json.dumps({"path": f"s3a://lake/{name}"}) for name in (missing_name, present_name))
    return {present_name: content, "_spark_metadata/0": "\n".join(["v1", *entries]).encode()}


def format_manifest(*names):
    return json.dumps({"entries": [{"url": f"s3://lake/plays/{name}"} for name in names]}).encode()


def compress_zstd(content):
    return pa.compress(content, "zstd", asbytes=True)


TABLE = create_table()
CSV = format_csv(TABLE)
LOG = format_csv(create_table(day=["2026-12-02"] * len(USERS)))
HASHES = [hashlib.md5(bytes([user])).digest() for user in USERS]
NAMES = [f"é{user}" for user in USERS]
PARTS = {"0000_part_00": TABLE[:100], "0001_part_00": TABLE[100:]}

# The files, the user ids that they hold, and the options.
ACCEPTED_INPUTS = {
    "manifest": ({**PARTS, "manifest": format_manifest(*PARTS)}, USERS, []),
    "manifest with an empty part": (
        {"a_000": CSV, "a_001": b"", "a_manifest": format_manifest("a_000", "a_001")},
        USERS,
        [],
    ),
    "manifests of partitions": (
        {
            "day=2/0000_part_00": TABLE,
            "day=2/manifest": format_manifest("day=2/0000_part_00"),
            "manifest": format_manifest("day=1/0000_part_00", "day=2/0000_part_00"),
        },
        USERS,
        [],
    ),
    **{
        f"side file {name}": ({"a.csv": CSV, name: b"1,2,3\n"}, USERS, [])
        for name in ("README.md", "a.csv.metadata", "a.csv.md5", "schema.json", "x/MANIFEST")
    },
    "Zstandard frames": ({"a": compress_zstd(CSV[:500]) + compress_zstd(CSV[500:])}, USERS, []),
    "bzip2 streams": ({"a": bz2.compress(CSV[:500]) + bz2.compress(CSV[500:])}, USERS, []),
    "skippable Zstandard frame": (
        {"a": b"\x53\x2a\x4d\x18\x04\0\0\0size" + compress_zstd(CSV)},
        USERS,
        [],
    ),
    "empty bzip2 streams": (
        {"a": b"".join(map(bz2.compress, [b"", CSV[:500], b"", b"", CSV[500:], b""]))},
        USERS,
        [],
    ),
    "empty bzip2 part": ({"a.bz2": bz2.compress(CSV), "b.bz2": bz2.compress(b"")}, USERS, []),
    "Protobuf's field numbers": (
        {f"part-{uuid.UUID(int=1)}-0": add_field_ids(TABLE, {"parquet.proto.class": "Play"})},
        USERS,
        [],
    ),
    "directory with a date after base_": ({"base_20261202/a.csv": CSV}, USERS, []),
    "hidden unfinished write": ({"a.csv": CSV, "_old/_temporary/0/a.csv": CSV}, USERS, []),
    **{
        f"{name} after the window": (
            {"day=2026-12-02/a.csv": content, f"day=2026-12-03/{name}": b""},
            USERS,
            WINDOW,
        )
        for name, content in [("a.csv", CSV), ("b.csv", LOG), ("_temporary/0", CSV)]
    },
    "copy after the window": (
        {"day=2026-12-02/a.csv": CSV, "day=2026-12-03/a._COPYING_": CSV},
        USERS,
        WINDOW,
    ),
    "sink with an expired partition": (
        create_sink(CSV, "day=2026-12-01/a.csv", "day=2026-12-02/b.csv"),
        USERS,
        WINDOW,
    ),
    "skipped null partition": (
        {"day=2026-12-02/a.csv": CSV, "day=__HIVE_DEFAULT_PARTITION__/a": TABLE[:1]},
        USERS,
        [*WINDOW, "--max-skipped-rows=1"],
    ),
    **{
        f"{name} as {id_type}": ({"a": create_table(pa.array(values, id_type))}, users, [])
        for name, values, users, id_types in [
            ("hashes", HASHES, [value.hex() for value in HASHES], [pa.binary(), pa.binary(16)]),
            ("text", [name.encode() for name in NAMES], NAMES, [pa.binary()]),
            (
                "padded text",
                [name.encode().ljust(4, b"\0") for name in NAMES],
                NAMES,
                [pa.binary(4)],
            ),
            (
                "partly printable bytes",
                [bytes([user + 10, 0]) for user in USERS],
                [f"{user + 10:02x}00" for user in USERS],
                [pa.binary(), pa.binary(2)],
            ),
        ]
        for id_type in id_types
    },
    **{
        f"{name} in structs": (
            {"a": create_struct_table(users)},
            users,
            [*STRUCT_OPTIONS, "--value-column=event.n"],
        )
        for name, users in [("numbers", USERS), ("text", NAMES)]
    },
    "unused struct": ({"a": create_table(context=[{"user_id": 1}] * len(USERS))}, USERS, []),
}

# The files, the cause and the options.
REFUSED_INPUTS = {
    "unfinished Spark write": ({"a.csv": CSV, "_temporary/0/b.csv": CSV}, "has not finished", []),
    "unfinished Spark append": (
        {"day=2026-12-02/a.csv": CSV, "_SUCCESS": b"", "_temporary/0/b.csv": CSV},
        "has not finished",
        WINDOW,
    ),
    **{
        f"{name} in the window": (
            {"day=2026-12-02/a.csv": CSV, f"day=2026-12-02/{name}": b""},
            cause,
            WINDOW,
        )
        for name, cause in [
            ("_temporary/0", "has not finished"),
            ("b._COPYING_", "a Hadoop copy"),
            ("b.csv", "b.csv: the file is empty"),
        ]
    },
    **{
        f"Hive's {name}": ({f"day=1/{name}/000000_0": TABLE}, "transactional Hive table", [])
        for name in ("base_0000002_v0000031", "delta_0000001_0000001_0000", "delta_0000001_0000004")
    },
    "field ids from 0": ({"a.parquet": add_field_ids(TABLE, first_id=0)}, "its field ids", []),
    "field ids": ({"a.parquet": add_field_ids(TABLE)}, "a data file of an Iceberg table", []),
    "Iceberg's footer": (
        {"a.parquet": TABLE.replace_schema_metadata({"iceberg.schema": "{}"})},
        "its footer has iceberg.schema",
        [],
    ),
    **{
        f"sink without {missing}": (
            create_sink(LOG, missing, present),
            f"{missing}: not found",
            WINDOW,
        )
        for missing, present in [
            ("a", "b"),
            ("signup=2020-01-01/a", "signup=2020-01-02/b"),
            ("year=2026/month=11/a", "year=2026/month=12/b"),
            ("day=2026-12-01/a", "day=2026-12-02/b"),  # The column takes precedence.
        ]
    },
    **{
        f"sink without a partition and {len(options)} options": (
            create_sink(CSV, "day=2026-12-02/a", "day=2026-12-03/b"),
            "day=2026-12-02/a: not found",
            options,
        )
        for options in ([], WINDOW[:2])
    },
    "missing file of a Databricks transaction": (
        {"day=1/a.csv": CSV, "day=2/_committed_7": b'{"added":["part-0-tid-7-b.csv"]}'},
        "day=2/part-0-tid-7-b.csv: not found",
        [],
    ),
    "part of an earlier export": (
        {**PARTS, "manifest": format_manifest("0000_part_00")},
        "0001_part_00 is not listed in",
        [],
    ),
    "missing part of an export": (
        {**PARTS, "manifest": format_manifest(*PARTS, "0002_part_00")},
        "0002_part_00: not found",
        [],
    ),
    "empty part beside another partition's _SUCCESS": (
        {"day=1/a.csv": CSV, "day=1/_SUCCESS": b"", "day=10/a.csv": b""},
        "day=10/a.csv: the file is empty",
        [],
    ),
    **{
        f"empty {name}": ({"a.csv": CSV, "_SUCCESS": b"", name: b""}, "the file is empty", [])
        for name in ("b.gz", "b.zst", "b.bz2")
    },
    "only side files": ({"README.md": CSV}, "no data files", []),
    "truncated Zstandard": ({"a": compress_zstd(CSV)[:-9]}, "Truncated", []),
    "truncated bzip2": ({"a": bz2.compress(CSV)[:-9]}, "Truncated", []),
    "indented JSON": ({"a.json": json.dumps(TABLE.to_pylist(), indent=2).encode()}, "is JSON", []),
    "JSON Lines beside CSV": ({"a.csv": CSV, "b.json": b'{"user_id": 1}\n'}, "is JSON", []),
    "null partition": (
        {"day=2026-12-02/a.csv": CSV, "day=__HIVE_DEFAULT_PARTITION__/a.csv": CSV},
        "the time of its partition is null",
        WINDOW,
    ),
    **{
        f"Latin-1 among text as {id_type}": (
            {"a": create_table(pa.array([b"caf\xe9", *[b"user"] * (len(USERS) - 1)], id_type))},
            "not valid UTF-8",
            [],
        )
        for id_type in (pa.binary(), pa.binary(4))
    },
    "struct without a field": (
        {"a": create_struct_table(USERS)},
        "COLUMN.FIELD",
        ["--item-column=event.track.id", "--value-column=none"],
    ),
    **{
        f"null struct among {name}": (
            {"a": create_struct_table([*users[1:], None])},
            "row 160: the user id is null",
            [*STRUCT_OPTIONS, "--value-column=none"],
        )
        for name, users in [("numbers", USERS), ("text", NAMES)]
    },
}


def write_files(directory, files):
    for name, content in files.items():
        path = directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(content, pa.Table):
            pq.write_table(content, path)
        else:
            path.write_bytes(content)
    return directory


def create_command(path, tmp_path, *options):
    output_options = ["--rank=4", "--epochs=1", "--output", tmp_path / "model", "--overwrite"]
    return ["train", path, "--objective=plays", *output_options, *options]


def train_model(path, tmp_path, *options):
    return run_dsgd_json(*create_command(path, tmp_path, *options))


def get_error(path, tmp_path, *options):
    return run_dsgd(*create_command(path, tmp_path, *options), expected_exit_code=1).stderr


@pytest.mark.parametrize(
    ("files", "users", "options"), ACCEPTED_INPUTS.values(), ids=ACCEPTED_INPUTS
)
def test_gives_the_model_of_the_plain_rows(tmp_path, files, users, options):
    expected = train_model(write_files(tmp_path / "plain", {"a": create_table(users)}), tmp_path)
    actual = train_model(write_files(tmp_path / "input", files), tmp_path, *options)
    assert actual["digest"] == expected["digest"]


@pytest.mark.parametrize(("files", "cause", "options"), REFUSED_INPUTS.values(), ids=REFUSED_INPUTS)
def test_refuses_and_names_the_cause(tmp_path, files, cause, options):
    assert cause in get_error(write_files(tmp_path / "input", files), tmp_path, *options)


@pytest.mark.parametrize(
    ("name", "is_refused"),
    [
        ("day=1", True),
        ("day=1/part-0.csv", True),
        ("part-0.csv", True),
        ("other", False),
        ("other.csv", False),
    ],
)
def test_an_unfinished_write_includes_its_parts_and_partitions(tmp_path, name, is_refused):
    names = ["_temporary/0/a", "day=1/part-0.csv", "part-0.csv", "other/part-0.csv", "other.csv"]
    path = write_files(tmp_path / "input", dict.fromkeys(names, CSV)) / name
    if is_refused:
        assert "input/_temporary: a Spark or Hadoop job" in get_error(path, tmp_path)
    else:
        assert train_model(path, tmp_path)["rating_count"] == len(USERS)


@pytest.mark.parametrize("name", ["base_0000002/a", "a"])
def test_a_file_list_settles_which_files_are_live(tmp_path, name):
    write_files(tmp_path, {name: add_field_ids(TABLE)})
    path = tmp_path / "live.files.json"
    path.write_text(json.dumps({"files": [{"path": name}]}))
    assert train_model(path, tmp_path)["rating_count"] == len(USERS)


def test_a_link_that_names_another_day_is_refused(tmp_path):
    write_files(tmp_path, {"day=2026-12-01/a.csv": CSV})
    for name in ("day=2026-12-02", "day=latest"):
        (tmp_path / name).symlink_to("day=2026-12-01")
    error = get_error(tmp_path / "day=2026-12-02", tmp_path, "--time-column=day")
    assert "its time is ambiguous" in error
    status = train_model(tmp_path / "day=latest", tmp_path, "--time-column=day")
    assert list(status["dataset"]["rows_per_day"]) == ["2026-12-01"]


def test_a_value_column_that_only_the_table_has_is_null(tmp_path):
    write_files(tmp_path, {"a": TABLE.select([0, 1])})
    path = tmp_path / "live.files.json"
    columns = [*TABLE.column_names[:2], "plays"]
    path.write_text(json.dumps({"files": [{"path": "a"}], "columns": columns}))
    assert "the value is null" in get_error(path, tmp_path)
    assert train_model(path, tmp_path, "--value-column=none")["rating_count"] == len(USERS)


def test_a_job_reports_its_side_files(shared_cluster, tmp_path):
    path = write_files(tmp_path, {"a.csv": CSV, "README.md": b"Plays", "a.csv.md5": b"0"})
    status = shared_cluster.run_json("submit", path, "--model=side-files", "--wait")
    assert f'skipped 2 side file(s) without rows, such as "{path}/README.md"' in status["warnings"]


def test_the_side_files_of_all_inputs_have_one_warning(shared_cluster, tmp_path):
    paths = [write_files(tmp_path / name, {"a.csv": CSV, "a.csv.md5": b"0"}) for name in "abc"]
    status = shared_cluster.run_json("submit", *paths, "--model=many-side-files", "--wait")
    warnings = [warning for warning in status["warnings"] if "side file" in warning]
    assert warnings == [f'skipped 3 side file(s) without rows, such as "{paths[0]}/a.csv.md5"']


def test_too_many_inputs_are_refused_with_advice(shared_cluster):
    paths = [f"/{index:0250}" for index in range(4300)]
    result = shared_cluster.run("submit", *paths, "--model=many-inputs", expected_exit_code=2)
    assert "a directory or a file list" in result.stderr


def test_a_frame_with_field_ids_is_no_iceberg_file(tmp_path):
    status = dsgd.train(
        add_field_ids(TABLE), output=tmp_path / "model", overwrite=True, rank=4, epochs=1
    )
    assert status["rating_count"] == len(USERS)


@pytest.mark.parametrize("link_type", ["directory", "file", "hard"])
def test_refuses_a_second_path_to_a_file(tmp_path, link_type):
    path = write_files(tmp_path / "input", {"day=1/a.csv": CSV})
    expected = train_model(path, tmp_path)["digest"]
    link = path / "latest"
    create_link = link.hardlink_to if link_type == "hard" else link.symlink_to
    create_link(path / ("day=1" if link_type == "directory" else "day=1/a.csv"))
    assert "are links to one file" in get_error(path, tmp_path)
    link.rename(path / "_latest")
    assert train_model(path, tmp_path)["digest"] == expected


def test_a_committed_file_that_the_listing_lacks_is_checked_again(tmp_path):
    """The listing skips a hidden directory, as it misses a batch that commits after it."""
    files = {**create_sink(CSV, "_unlisted/b.csv", "a.csv"), "_unlisted/b.csv": CSV}
    path = write_files(tmp_path / "input", files)
    assert train_model(path, tmp_path)["dataset"]["duplicate_count"] == 0
    (path / "_unlisted/b.csv").unlink()
    assert "b.csv: not found" in get_error(path, tmp_path)


@pytest.mark.parametrize("text", ["MIT License\n", "Copyright 2027\n\nAll rights are reserved.\n"])
def test_a_text_beside_parquet_parts_gets_no_advice_about_columns(tmp_path, text):
    (tmp_path / "log").mkdir()
    pq.write_table(create_table(), tmp_path / "log/part-0.parquet")
    (tmp_path / "log/COPYING").write_text(text)
    command = ["train", tmp_path / "log", "--epochs=1", "--output", tmp_path / "model"]
    error = run_dsgd(*command, expected_exit_code=1).stderr
    assert "COPYING is beside Parquet files" in error and "-column" not in error
    (tmp_path / "log/COPYING").rename(tmp_path / "log/_COPYING")
    run_dsgd(*command)
