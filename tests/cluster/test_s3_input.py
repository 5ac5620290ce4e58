"""Training from s3:// input, against SeaweedFS and through a proxy that injects faults."""

import concurrent.futures
import itertools
import json
import os
import re
import threading
import time
import urllib.parse
import uuid
from unittest import mock

import pytest
from support.local_cluster import run_dsgd, wait_until
from support.s3_server import SECRET_KEY, make_error_reply, run_proxy, s3_server  # noqa: F401

RATINGS = b"user_id,item_id,value\n1,1,3\n1,2,4\n2,1,5\n"


@pytest.fixture
def server(s3_server):  # noqa: F811
    return s3_server


def run_with_environment(environment, *arguments):
    return run_dsgd(*arguments, "--json", env=environment, expected_exit_code=None)


def run_training(environment, location, output_directory):
    options = ["--rank", 8, "--epochs", 1, "--threads", 2]
    return run_with_environment(
        environment, "train", location, "--output", output_directory, "--overwrite", *options
    )


def get_listed_prefix(path):
    """Return the prefix of a listing request, or None for another request."""
    query = urllib.parse.parse_qs(urllib.parse.urlsplit(path).query)
    return query.get("prefix", [""])[0] if "list-type" in query else None


def parse_status(result):
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_gives_the_same_model_as_the_synthetic_source(server, tmp_path, file_format):
    environment = server.make_environment()
    location = f"s3://{server.bucket}/day=1/{file_format} files"
    options = ["--ratings", 100_000, "--format", file_format]
    parse_status(run_with_environment(environment, "generate", "--output", location, *options))
    actual = parse_status(run_training(environment, f"{location}/train/", tmp_path / "actual"))
    expected = parse_status(run_training(None, "synthetic:ratings=100000", tmp_path / "expected"))
    assert actual["rating_count"] == 100_000
    assert actual["digest"] == expected["digest"]


def test_reads_every_listing_page_and_only_data_under_the_prefix(server, tmp_path):
    object_count = 1100  # A listing page holds at most 1000 keys.
    objects = {
        f"pages/day={index % 3}/part-{index}.csv": b"%d,%d,%d\n"
        % (index // 2, index % 7, index % 5)
        for index in range(object_count)
    }
    objects |= {"pages/_SUCCESS": b"", "pages/day=0/.part-0.csv.crc": b"x", "pages2/a": b"x"}
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        list(threads.map(server.put_object, objects, objects.values()))
    location = f"s3://{server.bucket}/pages"
    status = parse_status(run_training(server.make_environment(), location, tmp_path / "model"))
    assert status["rating_count"] == object_count


def test_lists_thousands_of_pages(server, tmp_path):
    """A page may be empty. The last one is the server's own."""
    server.put_object("long-listing/a.csv", RATINGS)
    page_count = 5000
    page_indices = itertools.count(1)

    def insert_pages(method, path):
        if get_listed_prefix(path) != "long-listing/" or "max-keys=1&" in f"{path}&":
            return None
        if next(page_indices) < page_count:
            token = "<NextContinuationToken>long-listing/0</NextContinuationToken>"
            page = f"<IsTruncated>true</IsTruncated>{token}"
            return 200, f"<ListBucketResult>{page}</ListBucketResult>".encode()
        return None

    with run_proxy(server, insert_pages) as environment:
        result = run_training(environment, f"s3://{server.bucket}/long-listing", tmp_path / "model")
    assert parse_status(result)["rating_count"] == 3
    assert next(page_indices) > page_count


@pytest.mark.parametrize(
    ("throttled_request", "row_count", "rejection_count"),
    [
        ("list-type", 3, 2),
        ("HEAD", 3, 2),
        ("GET /test-bucket/", 3, 2),  # The error reply is larger than the object.
        ("GET /test-bucket/", 3000, 9),  # Nine retries take 16 to 33 s.
    ],
)
def test_outlasts_slow_down(server, tmp_path, throttled_request, row_count, rejection_count):
    rows = "".join(f"{index},{index % 7},{index % 5}\n" for index in range(row_count))
    server.put_object("throttled/a.csv", f"user_id,item_id,value\n{rows}".encode())
    request_counter = itertools.count()

    def throttle_request(method, path):
        if throttled_request in f"{method} {path}" and next(request_counter) < rejection_count:
            return make_error_reply(503, "SlowDown")
        return None

    with run_proxy(server, throttle_request) as environment:
        result = run_training(environment, f"s3://{server.bucket}/throttled", tmp_path / "model")
    assert parse_status(result)["rating_count"] == row_count
    assert next(request_counter) > rejection_count


@pytest.mark.parametrize(
    ("marker", "name"),
    [
        ("_delta_log/00000000000000000003.json", "Delta"),
        ("metadata/00001-8b1d.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
    ],
)
def test_refuses_a_table_above_or_below_the_prefix(server, tmp_path, marker, name):
    server.put_object(f"{name}/table/{marker}", b"{}")
    server.put_object(f"{name}/table/data/day=1/a.csv", RATINGS)
    for suffix in ("", "/table/data", "/table/data/day=1/a.csv"):
        location = f"s3://{server.bucket}/{name}{suffix}"
        result = run_training(server.make_environment(), location, tmp_path / "model")
        assert result.returncode == 1
        assert f"{name} table" in result.stderr


def test_reads_only_the_committed_objects_of_a_sink_and_of_databricks(server, tmp_path):
    entry = {"path": f"s3a://{server.bucket}/live/sink/day=1/part-a.csv", "action": "add"}
    server.put_object("live/sink/_spark_metadata/0", f"v1\n{json.dumps(entry)}".encode())
    server.put_object("live/batch/_committed_1", b'{"added":["part-0-tid-1-a.csv"],"removed":[]}')
    server.put_object("live/batch/_started_2", b"")
    for key in ("sink/day=1/part-a.csv", "batch/part-0-tid-1-a.csv"):
        server.put_object(f"live/{key}", RATINGS)
    for key in ("sink/day=1/part-b.csv", "batch/part-0-tid-2-a.csv"):
        server.put_object(f"live/{key}", RATINGS + b"9,9,1\n")
    for prefix in ("live/sink/day=1", "live/batch"):
        location = f"s3://{server.bucket}/{prefix}"
        status = parse_status(run_training(server.make_environment(), location, tmp_path / "model"))
        assert status["rating_count"] == 3


def test_reads_with_credentials_that_list_only_the_prefix(server, tmp_path):
    server.put_object("limited/table/day=1/a.csv", RATINGS)
    location = f"s3://{server.bucket}/limited/table/day=1"

    # Without s3:ListBucket for a key, S3 answers 403 in place of 404.
    def enforce_policy(method, path):
        prefix = get_listed_prefix(path)
        if prefix is None:
            is_allowed = server.file_system.get_file_info(urllib.parse.unquote(path[1:])).is_file
        else:
            is_allowed = prefix.startswith("limited/table/day=1/")
        return None if is_allowed else make_error_reply(403, "AccessDenied")

    with run_proxy(server, enforce_policy) as environment:
        for name in (location, f"{location}/a.csv"):
            status = parse_status(run_training(environment, name, tmp_path / "model"))
            assert status["rating_count"] == 3
        server.put_object("limited/table/_spark_metadata/0", b"v1")
        assert "cannot be listed" in run_training(environment, location, tmp_path / "model").stderr
        server.put_object("limited/table/_delta_log/_last_checkpoint", b"{}")
        assert "Delta table" in run_training(environment, location, tmp_path / "model").stderr


def test_retries_failed_requests(server, tmp_path):
    server.put_object("retries/a.csv", RATINGS)
    requests = []

    def fail_twice(method, path):
        requests.append((method, path))
        return {1: (503, b""), 2: (500, b"")}.get(requests.count((method, path)))

    with run_proxy(server, fail_twice) as environment:
        result = run_training(environment, f"s3://{server.bucket}/retries", tmp_path / "model")
    assert parse_status(result)["rating_count"] == 3
    assert requests.count(("GET", f"/{server.bucket}/retries/a.csv")) > 2


@pytest.mark.parametrize("replacement", [RATINGS + b"3,3,3\n", RATINGS.replace(b"5", b"1")])
def test_fails_if_an_object_changes_during_the_job(server, tmp_path, replacement):
    server.put_object("changing/a.csv", RATINGS)
    server.put_object("changing/0.csv", RATINGS + b"9,9,1\n9,8,1\n")

    # The listing reads only the first and larger object, so a GET of a.csv belongs to its read.
    def replace_object(method, path):
        if method == "GET" and path.endswith("/a.csv"):
            server.put_object("changing/a.csv", replacement)

    with run_proxy(server, replace_object) as environment:
        result = run_training(environment, f"s3://{server.bucket}/changing", tmp_path / "model")
    assert result.returncode == 1
    assert "changing/a.csv: the file changed" in result.stderr
    assert not (tmp_path / "model").exists()


def train_with_repeated_upload(server, prefix, trigger_method, output_directory):
    """Upload a.csv again, in a later second, before the first `trigger_method` request for it."""
    server.put_object(f"{prefix}/0.csv", b"user_id,item_id,value\n9,1,1\n9,2,2\n9,3,3\n9,4,4\n")
    methods = []  # The listing reads only 0.csv, the first and larger object.

    def upload_object(method, path):
        if "list-type" in path:  # Makes the object recent, so that its ETag is recorded.
            server.put_object(f"{prefix}/a.csv", RATINGS)
        elif path.endswith("/a.csv"):
            if method == trigger_method and method not in methods:
                time.sleep(1.1)
                server.put_object(f"{prefix}/a.csv", RATINGS)
            methods.append(method)

    with run_proxy(server, upload_object) as environment:
        return run_training(environment, f"s3://{server.bucket}/{prefix}", output_directory)


def test_accepts_an_upload_of_the_same_content_before_the_read(server, tmp_path):
    result = train_with_repeated_upload(server, "before", "HEAD", tmp_path / "model")
    assert parse_status(result)["rating_count"] == 7


def test_fails_on_an_upload_during_the_read_even_with_the_same_etag(server, tmp_path):
    result = train_with_repeated_upload(server, "during", "GET", tmp_path / "model")
    assert result.returncode == 1
    assert "its modification time differs" in result.stderr


def test_names_a_missing_prefix(server, tmp_path):
    location = f"s3://{server.bucket}/missing"
    result = run_training(server.make_environment(), location, tmp_path / "model")
    assert result.returncode == 1
    assert f"{location}: not found" in result.stderr


@pytest.mark.parametrize(
    ("names", "result"),
    [
        (["a_0000_part_00.csv", "a_0001_part_00.csv", "a_test.csv", "b_0000_part_00.csv"], 6),
        (["a_000", "a_2026.csv"], 3),
        (["a_test.csv", "a_2026.csv"], "a_: not found"),
        (["a_0000_part_00", "_delta_log/0.json"], "Delta table"),
        (["a_/part-0.csv", "a_/_temporary/0/part-1.csv"], "has not finished"),
    ],
)
def test_a_name_prefix_is_only_the_parts_of_an_export(server, tmp_path, names, result):
    prefix = uuid.uuid4().hex
    for user, name in enumerate(names):
        rows = "".join(f"{user},{item},{item}\n" for item in range(1, 4))
        server.put_object(f"{prefix}/{name}", f"user_id,item_id,value\n{rows}".encode())
    location = f"s3://{server.bucket}/{prefix}/a_"
    actual = run_training(server.make_environment(), location, tmp_path / "model")
    if isinstance(result, int):
        assert parse_status(actual)["rating_count"] == result
    else:
        assert actual.returncode == 1 and result in actual.stderr


def test_names_an_expired_session_token(server, tmp_path):
    with run_proxy(server, lambda *_: make_error_reply(400, "ExpiredToken")) as environment:
        result = run_training(environment, f"s3://{server.bucket}/plays", tmp_path / "model")
    assert result.returncode == 1 and "AWS_SESSION_TOKEN" in result.stderr


@pytest.mark.parametrize("suffix", ["", "/a&b.csv"])
def test_segments_are_reused_only_for_the_same_etag(server, start_cluster, tmp_path, suffix):
    prefix = uuid.uuid4().hex
    key = f"{prefix}/a&b.csv"
    server.put_object(key, RATINGS)
    hidden_patterns = []

    def freeze_times(request, forward):
        reply = re.sub(rb"(<LastModified>)[^<]{19}", rb"\g<1>2024-01-01T00:00:00", forward())
        reply = re.sub(rb"(Last-Modified: )[^\r]*", rb"\1Mon, 01 Jan 2024 00:00:00 GMT", reply)
        for pattern in hidden_patterns:
            reply = re.sub(pattern, lambda match: b"X" * len(match[0]), reply)
        return reply

    with run_proxy(server, lambda *_: None, relay=freeze_times) as environment:
        with mock.patch.dict(os.environ, environment):
            cluster = start_cluster(1, "--meta-nodes", 1)
        location = f"s3://{server.bucket}/{prefix}{suffix}"

        def submit_job():
            return cluster.run_json("submit", location, "--model=m", "--epochs=1", "--wait")

        first_digest = submit_job()["digest"]
        wait_until(lambda: submit_job()["skipped_ingest"], "segment reuse")
        server.put_object(key, RATINGS.replace(b"5", b"1"))
        assert submit_job()["digest"] != first_digest
        hidden_patterns.append(rb"(?i)etag")
        assert not any(submit_job()["skipped_ingest"] for _ in range(3))


def test_reports_wrong_credentials_without_printing_them(server, tmp_path):
    server.put_object("private/a.csv", RATINGS)
    environment = server.make_environment() | {"AWS_SECRET_ACCESS_KEY": f"{SECRET_KEY}-wrong"}
    result = run_training(environment, f"s3://{server.bucket}/private", tmp_path / "model")
    assert result.returncode == 1
    assert "ACCESS_DENIED" in result.stderr
    assert SECRET_KEY not in result.stdout + result.stderr


def test_a_cluster_reads_s3_and_fails_a_job_whose_object_changes(server, start_cluster, tmp_path):
    server.put_object("cluster/changing/a.csv", RATINGS)
    server.put_object("cluster/changing/0.csv", RATINGS + b"9,9,1\n9,8,1\n")
    root = f"s3://{server.bucket}/cluster"

    def replace_object(method, path):
        if method == "GET" and path.endswith("/a.csv"):
            server.put_object("cluster/changing/a.csv", RATINGS + b"3,3,3\n")

    with run_proxy(server, replace_object) as environment:
        with mock.patch.dict(os.environ, environment):
            cluster = start_cluster(3, "--meta-nodes", 1, "--allowed-root", root)
        generate = ["generate", "--ratings", 100_000, "--output", root]
        parse_status(run_with_environment(server.make_environment(), *generate))
        job = ["--model", "m", "--rank", 8, "--epochs", 1, "--wait"]
        status = cluster.run_json("submit", f"{root}/train", *job)
        failed = cluster.run_json("submit", f"{root}/changing", *job, expected_exit_code=1)
    expected = parse_status(run_training(None, "synthetic:ratings=100000", tmp_path / "expected"))
    assert status["digest"] == expected["digest"]
    assert "changing/a.csv: the file changed" in failed["error"]
    assert SECRET_KEY not in json.dumps([failed, *map(cluster.read_log, cluster.list_nodes())])


def test_retention_spares_the_version_of_a_long_read(server, shared_cluster):
    """`evaluate` pins the version, then waits for its S3 input, and only then reads the shards."""
    cluster = shared_cluster

    def commit_version(seed, *options):
        job = ["synthetic:ratings=20000", "--rank", 8, "--epochs", 1, "--seed", seed, "--wait"]
        cluster.run("submit", *job, "--model", "m", *options)
        return {path.name for path in cluster.directory.glob("*/blobs/*.blob")}

    pinned_blobs = commit_version(1)
    unpinned_blobs = commit_version(2) - pinned_blobs
    parse_status(
        run_with_environment(
            server.make_environment(),
            *("generate", "--ratings", 20000, "--output", f"s3://{server.bucket}/long"),
        )
    )
    is_waiting, is_released = threading.Event(), threading.Event()

    def hold_request(method, path):
        is_waiting.set()
        is_released.wait()

    command = ["evaluate", "m@1", "--test", f"s3://{server.bucket}/long/test"]
    with (
        run_proxy(server, hold_request) as environment,
        concurrent.futures.ThreadPoolExecutor(1) as threads,
    ):
        reader = threads.submit(
            run_with_environment, environment, *command, "--cluster", cluster.cluster_file
        )
        try:
            wait_until(is_waiting.is_set)
            commit_version(3, "--keep-versions", 1)
            name = unpinned_blobs.pop()
            wait_until(lambda: not any(cluster.directory.glob(f"*/blobs/{name}")), "the deletion")
        finally:
            is_released.set()
        assert parse_status(reader.result())["version"] == 1
    assert [entry["version"] for entry in cluster.run_json("model", "versions", "m")] == [3]


def test_a_file_list_looks_up_only_its_window_and_concurrently(server, tmp_path):
    window_file_count = 32  # More than the 25 connections that Arrow opens by default.
    files = []
    for index in range(window_file_count + 100):
        key = f"scattered/{index}/part.csv"
        is_selected = index < window_file_count
        if is_selected:
            server.put_object(key, RATINGS)
        day = "2027-01-02" if is_selected else "2027-01-01"
        files.append({"path": f"s3://{server.bucket}/{key}", "partition_values": {"day": day}})
    file_list = tmp_path / "plays.files.json"
    file_list.write_text(json.dumps({"files": files}))
    barrier = threading.Barrier(window_file_count, timeout=20)
    listed_prefixes = set()

    def wait_for_all_listings(method, path):
        prefix = get_listed_prefix(path)
        if prefix and prefix not in listed_prefixes:
            listed_prefixes.add(prefix)
            barrier.wait()

    options = ["--time-column", "day", "--since", "2027-01-02", "--output", tmp_path / "model"]
    with run_proxy(server, wait_for_all_listings) as environment:
        result = run_with_environment(environment, "train", file_list, *options, "--rank", 8)
    assert parse_status(result)["dataset"]["input_row_count"] == 3 * window_file_count
    assert not barrier.broken
    assert listed_prefixes == {f"scattered/{index}/" for index in range(window_file_count)}


def put_committed_days(s3_server, prefix, content):  # noqa: F811
    """Each of three days has one committed file, and one that a failed task has left."""
    for day in (1, 2, 3):
        directory, name = f"{prefix}/day=2027-01-0{day}", f"part-00000-tid-{day}-0-c000.csv"
        s3_server.put_object(f"{directory}/{name}", content)
        s3_server.put_object(f"{directory}/part-00000-tid-{day}-1-c000.csv", content)
        s3_server.put_object(f"{directory}/_started_{day}", b"")
        marker = json.dumps({"added": [name], "removed": []})
        s3_server.put_object(f"{directory}/_committed_{day}", marker.encode())
    return f"s3://{s3_server.bucket}/{prefix}"


@pytest.mark.parametrize("has_time_column", [False, True])
def test_planning_reads_the_commit_markers_that_the_window_needs(
    s3_server,  # noqa: F811
    tmp_path,
    has_time_column,
):
    dated_ratings = RATINGS.replace(b"\n", b",2027-01-03\n").replace(b"2027-01-03", b"day", 1)
    content = dated_ratings if has_time_column else RATINGS
    location = put_committed_days(s3_server, f"marked-{has_time_column}", content)
    command = ["train", location, "--output", tmp_path / "model", "--epochs=1"]
    window = ["--time-column=day", "--since=2027-01-03", "--until=2027-01-04"]
    paths = []
    with run_proxy(s3_server, lambda method, path: paths.append(path)) as environment:
        run_dsgd(*command, *window, env=environment)
    dataset = json.loads((tmp_path / "model/model.json").read_text())["dataset"]
    assert dataset["input_row_count"] == (9 if has_time_column else 3)
    assert any("_committed_1" in path for path in paths) == has_time_column


def test_commit_markers_are_read_in_parallel(s3_server, tmp_path):  # noqa: F811
    barrier = threading.Barrier(3, timeout=60)

    def wait_for_other_markers(method, path):
        if method == "GET" and "_committed_" in path:
            barrier.wait()

    location = put_committed_days(s3_server, "parallel-markers", RATINGS)
    with run_proxy(s3_server, wait_for_other_markers) as environment:
        run_dsgd("train", location, "--output", tmp_path / "model", "--epochs=1", env=environment)
    assert not barrier.broken
