"""Every S3 request of an ingest, an export, a publication and an import first gets a bad reply."""

import dataclasses
import gzip
import io
import itertools
import json
import os
import re
import threading
import time
from unittest import mock

import dsgd
import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import xxhash
from support.local_cluster import LocalCluster, run_dsgd_json
from support.s3_server import make_error_reply, read_tree, run_proxy, s3_server  # noqa: F401

OPTIONS = ["--rank", 4, "--epochs", 1, "--grid-size", 2]


def format_reply(status, body):
    return f"HTTP/1.0 {status} Status\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def cut_reply(find_end):
    def relay(request, forward):
        reply = forward()
        return reply[: find_end(reply)]

    return relay


def cut_unframed_body(request, forward):
    """Only the end of the connection delimits this body, so HTTP cannot detect the cut."""
    headers, separator, body = forward().partition(b"\r\n\r\n")
    if body:
        headers = re.sub(rb"\r\nContent-Length: \d+", b"", headers)
    return headers + separator + body[: len(body) // 2]


def replace_result(body):
    def relay(request, forward):
        has_result = request.command in ("GET", "POST") or "x-amz-copy-source" in request.headers
        return format_reply(200, body) if has_result else forward()

    return relay


def reply_with_error(status, code):
    reply = format_reply(status, f"<Error><Code>{code}</Code></Error>")
    # The reply to HEAD has no body, and so no error code.
    return lambda request, forward: forward() if request.command == "HEAD" else reply


FAULTS = {
    "not-executed": lambda request, forward: b"HTTP/1.1 200 OK\r\n",
    "status-line": cut_reply(lambda reply: len("HTTP/1.0 200")),
    "first-header": cut_reply(lambda reply: reply.index(b"\r\n") + 5),
    "last-header": cut_reply(lambda reply: reply.index(b"\r\n\r\n") + 2),
    "last-byte": cut_reply(lambda reply: -1),
    "unframed-body": cut_unframed_body,
    "empty-body": replace_result(""),
    "xml-declaration": replace_result('<?xml version="1.0" encoding="UTF-8"?>\n  '),
    "html": replace_result("<html><body>Maintenance</body></html>"),
    "embedded-error": replace_result("<Error><Code>InternalError</Code></Error>"),
    "too-many-requests": reply_with_error(429, "TooManyRequests"),
    "request-timeout": reply_with_error(400, "RequestTimeout"),
    "starting-server": reply_with_error(503, "XMinioServerNotInitialized"),
    "concurrent-operation": reply_with_error(409, "OperationAborted"),
    "unknown-error": reply_with_error(500, "UnknownError"),
}


class FaultInjector:
    """Applies `fault` to each request, and forwards its repetition."""

    def __init__(self):
        self.fault = None
        self.failed_requests = set()
        self.methods = set()
        self.lock = threading.Lock()

    def relay(self, request, forward):
        key = (request.command, request.path, request.headers["Range"])
        with self.lock:
            fault = None if key in self.failed_requests else self.fault
            self.failed_requests.discard(key)
            if fault:
                self.failed_requests.add(key)
                self.methods.add(request.command)
        return fault(request, forward) if fault else forward()


@pytest.fixture(scope="module")
def server(s3_server):  # noqa: F811
    def format_rows(first):
        rows = [f"{row % 53},{row % 31},{1 + row % 5}\n" for row in range(first, first + 400)]
        return "".join(["user_id,item_id,rating\n", *rows]).encode()

    s3_server.put_object("input/0.csv", format_rows(0))
    s3_server.put_object("input/1.csv.gz", gzip.compress(format_rows(400)))
    content = io.BytesIO()
    table = pyarrow.csv.read_csv(io.BytesIO(format_rows(800)))
    pq.write_table(table, content, compression=None, use_dictionary=False)
    s3_server.put_object("input/2.parquet", content.getvalue())
    return s3_server


@pytest.fixture(scope="module")
def injector(server):
    injector = FaultInjector()
    with (
        run_proxy(server, lambda method, path: None, relay=injector.relay) as environment,
        mock.patch.dict(os.environ, environment),
    ):
        yield injector


@pytest.fixture(scope="module")
def cluster(injector, tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1, "--meta-nodes", 1) as cluster:
        yield cluster


@pytest.mark.parametrize("name", FAULTS)
def test_a_bad_reply_to_each_request_changes_no_result(server, injector, cluster, tmp_path, name):
    injector.fault = None
    job = [f"s3://{server.bucket}/input", *OPTIONS]
    prefix = f"s3://{server.bucket}/{name}"
    publication = ["--publish", prefix + "/root/{version}", "--keep-versions", 1, "--overwrite"]
    submission = ["submit", *job, "--model", name, "--wait", *publication]
    digest = run_dsgd_json("train", *job, "--output", tmp_path / "model")["digest"]
    expected_files = read_tree(tmp_path / "model")
    cluster.run(*submission, "--seed", 9)

    injector.fault, injector.methods = FAULTS[name], set()
    run_dsgd_json("train", *job, "--output", f"{prefix}/trained")
    cluster.run(*submission)
    cluster.run("model", "export", name, "--output", f"{prefix}/exported")
    assert cluster.run_json("model", "import", name, f"{prefix}/root")["digest"] == digest
    cluster.run("model", "delete", name, "--all")  # The next job then reads the input again.

    assert injector.methods == {"GET", "HEAD", "PUT", "POST", "DELETE"}
    for output in ("trained", "exported"):
        assert server.read_objects(f"{name}/{output}") == expected_files
    files = server.read_objects(f"{name}/root")
    assert json.loads(files.pop("latest.json"))["version"] == 2
    [pair_path] = [path for path in files if path.startswith(".dsgd-pairs-")]
    assert pair_path == f".dsgd-pairs-2/{xxhash.xxh3_128_hexdigest(files.pop(pair_path))}"
    assert files == {f"2/{path}": content for path, content in expected_files.items()}


def test_python_loads_the_same_factors_whichever_reply_is_cut(server, injector):
    """The parts exceed the 64 KiB that PyArrow reads with the footer."""
    injector.fault = None
    location = f"s3://{server.bucket}/python"
    job = ["synthetic:ratings=100000", "--rank", 64, "--epochs", 1, "--grid-size", 1]
    run_dsgd_json("train", *job, "--output", location)
    expected = dsgd.load_factors(location)
    for fault_index in itertools.count():
        indices = itertools.count()

        def relay(request, forward, indices=indices, fault_index=fault_index):
            return b"HTTP/1.1 200 OK\r\n" if next(indices) == fault_index else forward()

        with (
            run_proxy(server, lambda method, path: None, relay=relay) as environment,
            mock.patch.dict(os.environ, environment),
        ):
            factors = dsgd.load_factors(location)
        np.testing.assert_equal(dataclasses.asdict(factors), dataclasses.asdict(expected))
        if next(indices) <= fault_index:
            break
    assert fault_index > 10


def test_an_ingest_outlasts_throttling_beyond_the_read_timeout(server, start_cluster):
    """A worker abandons a read after 30 s without progress, and the job fails at the third time."""
    rows = "".join(f"{row % 53},{row % 31},{1 + row % 5}\n" for row in range(400))
    for index in range(6):
        server.put_object(f"throttled/{index}.csv", f"user_id,item_id,rating\n{rows}".encode())
    read_paths, rejection_times = set(), []

    def throttle_ingest(method, path):
        if method == "GET" and path.endswith(".csv"):
            read_paths.add(path)
        # Planning reads at most two files.
        if len(read_paths) <= 2 or (rejection_times and time.monotonic() > rejection_times[0] + 45):
            return None
        rejection_times.append(time.monotonic())
        return make_error_reply(503, "SlowDown")

    with (
        run_proxy(server, throttle_ingest) as environment,
        mock.patch.dict(os.environ, environment),
    ):
        job = [f"s3://{server.bucket}/throttled", "--rank", 4, "--epochs", 1]
        status = start_cluster(4, "--meta-nodes", 1).run_json(
            "submit", *job, "--model", "m", "--wait"
        )
    assert status["state"] == "committed" and rejection_times
