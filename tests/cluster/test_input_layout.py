"""Files in the layouts that users bring give the clean file's model, or an error with the cause."""

import decimal
import json
import subprocess
import sys
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json

ROWS = [(21, 7, 5), (21, 8, 1), (22, 7, 3), (22, 9, 4), (23, 8, 2), (23, 6, 5), (24, 9, 3)]
HEADER = "user_id,item_id,value\n"
PLAYS = ["--objective", "plays"]
BY_INDEX = ["--user-column", 0, "--item-column", 1, "--value-column", 2]


def format_rows(pattern, rows=ROWS):
    return "".join(
        pattern.format(user=user, item=item, value=value, time=1_800_000_000 + index) + "\n"
        for index, (user, item, value) in enumerate(rows)
    )


def write_input(directory, content):
    """Write one file, or a directory of them if `content` maps names to contents."""
    path = directory / "input"
    if isinstance(content, dict):
        path.mkdir()
        for name, text in content.items():
            (path / name).write_text(text)
    elif isinstance(content, pa.Table):
        pq.write_table(content, path)
    else:
        path.write_text(content)
    return path


def train(path, *options):
    return run_dsgd_json("train", path, "--output", path.parent / "model", "--rank=4", *options)


def get_error(path, *options):
    output = path.parent / "refused"
    result = run_dsgd("train", path, "--output", output, *options, expected_exit_code=1)
    assert not output.exists()
    return result.stderr


def read_ids(path, side):
    return sorted(pq.read_table(path.parent / f"model/{side}.parquet")["id"].to_pylist())


def create_table(users=None, **columns):
    user_ids, item_ids, values = zip(*ROWS, strict=True)
    users = user_ids if users is None else users
    return pa.table({"user_id": users, "item_id": item_ids} | (columns or {"value": values}))


CLEAN_ROWS = format_rows("{user},{item},{value}")
ITEM_FIRST_HEADER = "movieId,userId,rating\n"
EQUIVALENT_INPUTS = {
    "double colon": (format_rows("{user}::{item}::{value}::{time}"), BY_INDEX),
    "custom separator": (format_rows("{user}~|~{item}~|~{value}"), ["--separator", "~|~"]),
    "escaped tab": (format_rows("{user}\t{item}\t{value}"), ["--separator", r"\t"]),
    "aligned with spaces": (format_rows("{user:6}{item:4}{value:4}"), []),
    "padded": ("user \titem\trating\n" + format_rows("{user:<5}\t{item:<4}\t{value}"), []),
    "header of column numbers": ("0,1,2\n" + CLEAN_ROWS, ["--header"]),
    "declared header below a title": ("Ratings\n" + HEADER + CLEAN_ROWS, ["--header=True"]),
    "declared absence of a header": (CLEAN_ROWS, ["--header=False"]),
    "recbole": (
        "user_id:token\titem_id:token\trating:float\ttimestamp:float\n"
        + format_rows("{user}\t{item}\t{value}\t{time}"),
        [],
    ),
    "float ids in one part": (
        {
            "part-0.csv": HEADER + format_rows("{user},{item},{value}", ROWS[:3]),
            "part-1.csv": HEADER + format_rows("{user}.0,{item}.0,{value}", ROWS[3:]),
        },
        [],
    ),
    **{
        f"header only in {first}": (
            {
                first: ITEM_FIRST_HEADER + format_rows("{item},{user},{value}", ROWS[:2]),
                second: format_rows("{item},{user},{value}", ROWS[2:]),
            },
            [],
        )
        for first, second in [("xaa", "xab"), ("xab", "xaa")]
    },
    "parts with another column order": (
        {
            "a.csv": HEADER + format_rows("{user},{item},{value}", ROWS[:3]),
            "b.csv": "Value;Item ID;User ID\n" + format_rows("{value};{item};{user}", ROWS[3:]),
        },
        [],
    ),
    "decimal ids": (
        create_table(pa.array([decimal.Decimal(row[0]) for row in ROWS], pa.decimal128(9, 2))),
        [],
    ),
    "float32 ids": (create_table(pa.array([row[0] for row in ROWS], pa.float32())), []),
}


@pytest.fixture(scope="module")
def clean_digest(tmp_path_factory):
    return train(write_input(tmp_path_factory.mktemp("clean"), HEADER + CLEAN_ROWS))["digest"]


@pytest.mark.parametrize(("content", "options"), EQUIVALENT_INPUTS.values(), ids=EQUIVALENT_INPUTS)
def test_gives_the_clean_model(tmp_path, clean_digest, content, options):
    assert train(write_input(tmp_path, content), *options)["digest"] == clean_digest


STRAY_QUOTES = 'a\t1\tDawn\na\t2\t"Intro\nb\t1\tDawn\nb\t3\tDub 7"\nc\t1\tDawn\n'
LEADING_QUOTE = 'u1\t"lucky" lane\t4\nu1\tharbour\t2\nu2\t"lucky" lane\t6\n'
BACKSLASHES = HEADER + '1,"Take \\"5\\", live",4\n2,AC\\DC,3\n2,"C:\\\\",2\n'
NO_VALUE = ["--value-column", "none"]
# The content, the options, the cause, the options that resolve it, and the resulting item ids.
AMBIGUOUS_INPUTS = {
    "stray quotes": (
        STRAY_QUOTES,
        [*PLAYS, "--user-column=0", "--item-column=1", *NO_VALUE, "--max-skipped-rows=9"],
        "row 2: a quote opened in this row spans 3 lines",
        ["--quoting", "none"],
        [1, 2, 3],
    ),
    "leading quote": (
        LEADING_QUOTE,
        PLAYS,
        "row 1: text follows a closing quote",
        ["--quoting", "none"],
        ['"lucky" lane', "harbour"],
    ),
    "backslash escapes": (
        BACKSLASHES,
        [],
        "escaped with a backslash",
        ["--quoting", "backslash"],
        ["AC\\DC", "C:\\", 'Take "5", live'],
    ),
    "timestamps without a header": (
        format_rows("{user}\t{item}\t{time}"),
        PLAYS,
        "column 2 looks like Unix timestamps",
        NO_VALUE,
        [6, 7, 8, 9],
    ),
    "unknown item name": (
        "user_id,event,clip\n" + format_rows("{user},view,{item}"),
        PLAYS,
        "the item column is ambiguous",
        ["--item-column", "clip"],
        [6, 7, 8, 9],
    ),
    "unknown user and value names": (
        "grade,critic,asin\n" + format_rows("{value},{user},{item}"),
        [],
        "the user and value columns are ambiguous",
        ["--user-column", "critic", "--value-column", "grade"],
        [6, 7, 8, 9],
    ),
    "artist beside a track": (
        "user_id,artist,track_name,plays\n" + format_rows("{user},Band,{item},{value}"),
        PLAYS,
        'both "artist" and "track_name" could be the item',
        ["--item-column", "track_name"],
        [6, 7, 8, 9],
    ),
    "flag as the only number": (
        create_table(is_organic=[0, 1, 1, 0, 1, 0, 0]),
        [],
        'whether "is_organic" holds ratings',
        ["--value-column", "is_organic"],
        [6, 7, 8, 9],
    ),
}


@pytest.mark.parametrize(
    ("content", "options", "cause", "resolution", "item_ids"),
    AMBIGUOUS_INPUTS.values(),
    ids=AMBIGUOUS_INPUTS,
)
def test_names_the_cause_and_the_option(tmp_path, content, options, cause, resolution, item_ids):
    path = write_input(tmp_path, content)
    error = get_error(path, *options)
    assert cause in error and resolution[0] in error
    assert train(path, *options, *resolution)["dataset"]["skipped_row_count"] == 0
    assert read_ids(path, "items") == item_ids


def test_no_header_reads_a_first_row_of_known_names_as_data(tmp_path):
    path = write_input(tmp_path, "ann,abba\nbob,queen\n")
    assert "--header or --no-header" in get_error(path, *PLAYS)
    path.write_text("listener,song\nbob,queen\n")
    train(path, *PLAYS, "--no-header")
    assert read_ids(path, "items") == ["queen", "song"]


def test_a_declared_header_of_another_width_does_not_consume_a_data_row(tmp_path):
    path = write_input(tmp_path, "a,b\n" + CLEAN_ROWS)
    assert "row 1: --header is set" in get_error(path, "--header", *BY_INDEX)


def test_ratings_have_their_own_header_option(tmp_path):
    path = write_input(tmp_path, CLEAN_ROWS)
    ratings_path = tmp_path / "ratings.csv"
    options = [*PLAYS, "--with-ratings", ratings_path]
    ratings_path.write_text("24,7,5\n")
    expected = train(path, *options)["digest"]
    ratings_path.write_text("0,1,2\n24,7,5\n")
    assert train(path, *options, "--ratings-header")["digest"] == expected


def test_an_empty_time_is_not_reported_as_another_format(tmp_path):
    path = write_input(tmp_path, "user,item,value,day\n1,2,3,2026-01-01\n1,3,4,\n")
    assert "row 3: the time is empty" in get_error(path, "--time-column=day")


REFUSED_INPUTS = {
    "matrix market": (
        "%%MatrixMarket matrix coordinate real general\n%\n30 9 7\n"
        + format_rows("{user} {item} {value}"),
        "the file is Matrix Market",
    ),
    "json lines": (
        format_rows('{{"user": {user}, "item": {item}, "rating": {value}}}'),
        "the file is JSON or JSON Lines",
    ),
    "parts with other columns": (
        {"a.csv": "user,song,rating\n" + CLEAN_ROWS, "b.csv": "user,artist,rating\n" + CLEAN_ROWS},
        "have different column layouts",
    ),
    "float ids beside text ids": (
        HEADER + "1.0,2,3\n4,5,1\n" * 50 + "guest,5,4\n",
        "the user ids include both numbers such as 13.0 and text",
    ),
    "rounded float32 ids": (
        create_table(pa.array([2.0**24 + row[0] for row in ROWS], pa.float32())),
        "a float32 column rounds different ids from 2^24 on",
    ),
}


@pytest.mark.parametrize(("content", "cause"), REFUSED_INPUTS.values(), ids=REFUSED_INPUTS)
def test_names_the_cause(tmp_path, content, cause):
    assert cause in get_error(write_input(tmp_path, content), "--max-skipped-rows=2")


def test_separate_inputs_do_not_swap_columns(tmp_path):
    first, second = tmp_path / "xaa", tmp_path / "xab"
    first.write_text(ITEM_FIRST_HEADER + format_rows("{item},{user},{value}", ROWS[:3]))
    second.write_text(format_rows("{item},{user},{value}", ROWS[3:]))
    for arguments in [(first, second), (second, first), (first, "--validation", second)]:
        assert "have different column layouts" in get_error(*arguments)


def test_recbole_timestamp_is_no_play_count(tmp_path):
    expected = train(write_input(tmp_path, format_rows("{user},{item}")), *PLAYS)["digest"]
    header = "user_id:token\titem_id:token\ttimestamp:float\n"
    status = train(write_input(tmp_path, header + format_rows("{user}\t{item}\t{time}")), *PLAYS)
    assert status["digest"] == expected
    columns = {"user": "user_id:token", "item": "item_id:token", "value": None}
    assert status["dataset"]["columns"] == columns


UUIDS = [uuid.UUID(int=row[0] << 120 | 0xFE) for row in ROWS]


@pytest.mark.parametrize(
    ("users", "expected_ids"),
    [
        (pa.array([value.bytes for value in UUIDS], pa.uuid()), {str(value) for value in UUIDS}),
        (pa.array([value.bytes for value in UUIDS], pa.binary(16)), {value.hex for value in UUIDS}),
        (pa.array([b"u%d" % row[0] for row in ROWS], pa.binary(3)), {"u21", "u22", "u23", "u24"}),
    ],
    ids=["uuid", "binary", "ascii"],
)
def test_fixed_length_ids(tmp_path, users, expected_ids):
    path = write_input(tmp_path, create_table(users))
    train(path)
    assert read_ids(path, "users") == sorted(expected_ids)


# A child's peak starts at the size of the process that forked it, so that process must be small.
MEASURE_PEAK_MEMORY = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024)
"""


@pytest.mark.parametrize(
    ("id_length", "row_count", "cause"),
    [(50_000, 40_000, "the user id has 50000 bytes"), (1000, 2_000_000, "committed")],
)
def test_long_dictionary_ids_stay_within_the_memory_limit(tmp_path, id_length, row_count, cause):
    indices = pa.array([0, 1] * (row_count // 2), pa.int8())
    ids = pa.DictionaryArray.from_arrays(indices, ["a" * id_length, "b" * id_length])
    table = pa.table({"user_id": ids, "item_id": ids, "value": indices})
    pq.write_table(table, tmp_path / "input.parquet", compression="zstd", store_schema=False)
    command = [DSGD_BINARY, "train", tmp_path / "input.parquet", "--output", tmp_path / "model"]
    result = subprocess.run(
        [sys.executable, "-c", MEASURE_PEAK_MEMORY, *command, "--memory-limit=512MiB"],
        capture_output=True,
        text=True,
        check=True,
    )
    assert cause in result.stderr
    assert int(result.stdout) < 512 * 2**20


def test_plain_output_names_the_columns(tmp_path):
    path = write_input(tmp_path, ITEM_FIRST_HEADER + format_rows("{item},{user},{value}"))
    output = run_dsgd("train", path, "--output", tmp_path / "model").stdout
    assert "item movieId, user userId, value rating" in output


def test_dialect_in_submit_evaluate_and_the_http_api(shared_cluster, tmp_path):
    path = write_input(tmp_path, LEADING_QUOTE.replace("\t", "~"))
    dialect = ["--separator=~", "--quoting=none"]
    status = shared_cluster.run_json("submit", path, *dialect, "--rank=4", "--model=m", "--wait")
    assert status["digest"] == train(path, *dialect)["digest"]
    assert status["dataset"]["columns"] == {"user": "0", "item": "1", "value": "2"}
    metrics = shared_cluster.run_json("evaluate", "m", "--test", path, *dialect)
    assert metrics["skipped_test_row_count"] == 0

    options = {"inputs": [str(path)], "separator": "~", "quoting": "none"}
    request = {"model": "m", "input": options, "options": {"rank": 4}}
    reply = shared_cluster.request(shared_cluster.get_leader(), "/v1/jobs", request)
    job_id = json.loads(reply[1])["job_id"]
    assert shared_cluster.run_json("job", "wait", job_id)["digest"] == status["digest"]
