"""Training from s3:// input, against SeaweedFS and through a proxy that injects faults."""

import concurrent.futures
import contextlib
import http.client
import http.server
import json
import os
import threading
import time
from unittest import mock

import pytest
from support.local_cluster import run_dsgd, wait_until
from support.s3_server import SECRET_KEY, s3_server  # noqa: F401

RATINGS = b"user_id,item_id,value\n1,1,3\n1,2,4\n2,1,5\n"


@pytest.fixture
def server(s3_server):  # noqa: F811
    return s3_server


def run_with_environment(environment, *arguments):
    return run_dsgd(*arguments, "--json", env=environment, expected_exit_code=None)


def run_training(environment, location, output_directory):
    options = ["--rank", 8, "--epochs", 1, "--threads", 2]
    return run_with_environment(
        environment, "train", location, "--output", output_directory, *options
    )


def parse_status(result):
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@contextlib.contextmanager
def run_proxy(server, intercept):
    """Forward requests to `server`, except when intercept(method, path) returns a status code."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            if status := intercept(self.command, self.path):
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()
                return
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", server.port)) as target:
                target.request(self.command, self.path, headers=dict(self.headers))
                response = target.getresponse()
                self.send_response_only(response.status)
                for name, value in response.getheaders():
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(response.read())

        do_GET = do_HEAD = forward_request  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield server.make_environment(proxy.server_port)
        finally:
            proxy.shutdown()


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
        f"pages/day={index % 3}/part-{index}.csv": f"{index},{index % 7},3\n".encode()
        for index in range(object_count)
    }
    objects |= {"pages/_SUCCESS": b"", "pages/day=0/.part-0.csv.crc": b"x", "pages2/a": b"x"}
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        list(threads.map(server.put_object, objects, objects.values()))
    location = f"s3://{server.bucket}/pages"
    status = parse_status(run_training(server.make_environment(), location, tmp_path / "model"))
    assert status["rating_count"] == object_count


def test_retries_failed_requests(server, tmp_path):
    server.put_object("retries/a.csv", RATINGS)
    requests = []

    def fail_twice(method, path):
        requests.append((method, path))
        return {1: 503, 2: 500}.get(requests.count((method, path)))

    with run_proxy(server, fail_twice) as environment:
        result = run_training(environment, f"s3://{server.bucket}/retries", tmp_path / "model")
    assert parse_status(result)["rating_count"] == 3
    assert requests.count(("GET", f"/{server.bucket}/retries/a.csv")) > 2


@pytest.mark.parametrize("replacement", [RATINGS + b"3,3,3\n", RATINGS.replace(b"5", b"1")])
def test_fails_if_an_object_changes_during_the_job(server, tmp_path, replacement):
    server.put_object("changing/a.csv", RATINGS)
    server.put_object("changing/b.csv", RATINGS + b"9,9,1\n9,8,1\n")

    # The listing samples only the larger object, so the first GET of a.csv belongs to its read.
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
    server.put_object(f"{prefix}/b.csv", b"user_id,item_id,value\n9,1,1\n9,2,2\n9,3,3\n9,4,4\n")
    methods = []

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


def test_reports_wrong_credentials_without_printing_them(server, tmp_path):
    server.put_object("private/a.csv", RATINGS)
    environment = server.make_environment() | {"AWS_SECRET_ACCESS_KEY": f"{SECRET_KEY}-wrong"}
    result = run_training(environment, f"s3://{server.bucket}/private", tmp_path / "model")
    assert result.returncode == 1
    assert "ACCESS_DENIED" in result.stderr
    assert SECRET_KEY not in result.stdout + result.stderr


def test_a_cluster_reads_s3_and_fails_a_job_whose_object_changes(server, start_cluster, tmp_path):
    server.put_object("cluster/changing/a.csv", RATINGS)
    server.put_object("cluster/changing/b.csv", RATINGS + b"9,9,1\n9,8,1\n")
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
