"""The options of an input's layout, and how it is reported, beyond one file of `dsgd train`."""

import json
import subprocess
import sys
import uuid

import dsgd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json

ROWS = [(21, 7, 5), (21, 8, 1), (22, 7, 3), (22, 9, 4), (23, 8, 2), (23, 6, 5), (24, 9, 3)]
PLAYS = ["--objective", "plays"]


def format_rows(pattern, rows=ROWS):
    return "".join(
        pattern.format(user=user, item=item, value=value, time=1_800_000_000 + index) + "\n"
        for index, (user, item, value) in enumerate(rows)
    )


def write_input(directory, content):
    path = directory / "input"
    if isinstance(content, pa.Table):
        pq.write_table(content, path)
    else:
        path.write_text(content)
    return path


def train(path, *options):
    return run_dsgd_json(
        "train", path, "--output", path.parent / "model", "--overwrite", "--rank=4", *options
    )


def get_error(path, *options):
    output = path.parent / "refused"
    result = run_dsgd("train", path, "--output", output, *options, expected_exit_code=1)
    assert not output.exists()
    return result.stderr


def read_ids(path, side):
    return sorted(pq.read_table(path.parent / f"model/{side}.parquet")["id"].to_pylist())


def create_table(users):
    _, item_ids, values = zip(*ROWS, strict=True)
    return pa.table({"user_id": users, "item_id": item_ids, "value": values})


CLEAN_ROWS = format_rows("{user},{item},{value}")
ITEM_FIRST_HEADER = "movieId,userId,rating\n"
LEADING_QUOTE = 'u1\t"lucky" lane\t4\nu1\tharbour\t2\nu2\t"lucky" lane\t6\n'


@pytest.mark.parametrize("option", ["--validation", "--with-ratings"])
def test_the_files_of_a_glob_after_an_option_are_not_trained(tmp_path, option):
    path = write_input(tmp_path, CLEAN_ROWS)
    arguments = ("train", path, "--output", tmp_path / "model", *PLAYS, option, path, path)
    assert f"belongs to {option}" in run_dsgd(*arguments, expected_exit_code=2).stderr


def test_the_only_input_may_follow_an_option(tmp_path):
    path = write_input(tmp_path, CLEAN_ROWS)
    options = ["--output", tmp_path / "model", "--rank=4", *PLAYS]
    ratings_path = tmp_path / "ratings.csv"
    ratings_path.write_bytes(path.read_bytes())
    status = run_dsgd_json("train", "--with-ratings", ratings_path, path, *options)
    assert status["digest"] == train(path, *PLAYS, "--with-ratings", ratings_path)["digest"]


def test_ratings_have_their_own_header_option(tmp_path):
    path = write_input(tmp_path, CLEAN_ROWS)
    ratings_path = tmp_path / "ratings.csv"
    options = [*PLAYS, "--with-ratings", ratings_path]
    ratings_path.write_text("24,7,5\n")
    expected = train(path, *options)["digest"]
    ratings_path.write_text("0,1,2\n24,7,5\n")
    assert train(path, *options, "--ratings-header")["digest"] == expected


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


def test_literal_ids_in_python_and_the_http_api(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    path = write_input(tmp_path, "NA,7,1\n" + CLEAN_ROWS)
    status = dsgd.train(
        path, tmp_path / "model", overwrite=True, rank=4, literal_ids=True, progress=False
    )
    assert "NA" in read_ids(path, "users")
    options = {"inputs": [str(path)], "literal_ids": True}
    request = {"model": "literal", "input": options, "options": {"rank": 4}}
    reply = shared_cluster.request(shared_cluster.get_leader(), "/v1/jobs", request)
    job_id = json.loads(reply[1])["job_id"]
    assert shared_cluster.run_json("job", "wait", job_id)["digest"] == status["digest"]


def test_the_rows_of_all_workers_decide(shared_cluster, tmp_path):
    """Each part but the last fits both Unix seconds and %y%m%d%H%M."""
    path = tmp_path / "input"
    path.mkdir()

    def write_part(index, time):
        rows = format_rows(f"{{user}},{{item}},{{value}},{time}")
        (path / f"{index}.csv").write_text("user,item,value,time\n" + rows)

    for index in range(12):
        write_part(index, 1512301800)
    options = ["--time-column=time", "--rank=4"]
    submit = ["submit", path, *options, "--model=all-rows", "--wait"]
    for last_time, cause in [(1512301859, "all fit two formats"), (20788, "several formats")]:
        write_part(12, last_time)
        error = get_error(path, "--time-column=time").partition("error: ")[2].strip()
        assert cause in error and error in shared_cluster.run(*submit, expected_exit_code=1).stderr
    write_part(12, 1512301899)
    assert shared_cluster.run_json(*submit)["digest"] == train(path, options[0])["digest"]
    write_part(12, 20788)
    query = ["recommend", "all-rows", "--user=21", "--exclude-rated", path, options[0]]
    assert "several formats" in shared_cluster.run(*query, expected_exit_code=1).stderr


def test_each_input_has_its_own_time_format(tmp_path):
    path, other_path = tmp_path / "plays", tmp_path / "other"
    path.write_text("user,item,value,time\n" + format_rows("{user},{item},{value},{time}"))
    other_path.write_text("user,item,value,time\n30,7,1,20788\n")
    status = run_dsgd_json(
        "train", path, other_path, "--time-column=time", "--output", tmp_path / "m"
    )
    assert status["dataset"]["input_row_count"] == 8
    other_path.write_text("user,item,value,time\n30,7,1,1512301800\n")
    options = [*PLAYS, "--time-column=time", "--since=2001-01-01", "--with-ratings", other_path]
    assert "set --ratings-time-format s or" in get_error(path, *options)
