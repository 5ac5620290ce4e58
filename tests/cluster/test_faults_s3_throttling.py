"""A worker does not take S3's throttling, or a stalled request, for a read that hangs."""

import contextlib
import functools
import threading
import time

import pytest
from support.local_cluster import wait_until
from support.s3_server import make_error_reply, run_proxy, s3_server  # noqa: F401

THROTTLING_SECONDS = 36  # A read hangs after 30 s without progress.


@pytest.mark.parametrize("throttled_path", ["", "/deleted"], ids=["input", "list"])
def test_a_job_outlasts_throttling(s3_server, start_cluster, monkeypatch, throttled_path):  # noqa: F811
    s3_server.put_object("deleted", b"3\n")
    options = ["--exclude-user-file", f"s3://{s3_server.bucket}/deleted"] if throttled_path else []
    s3_server.put_object("throttled/a.csv", b"user_id,item_id,value\n1,1,3\n1,2,4\n2,1,5\n")
    get_start_time = functools.cache(time.monotonic)

    def throttle_request(method, path):
        if throttled_path not in path:
            return None
        is_throttled = get_start_time() + THROTTLING_SECONDS > time.monotonic()
        return make_error_reply(503, "SlowDown") if is_throttled else None

    with run_proxy(s3_server, throttle_request) as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        cluster = start_cluster(1, "--meta-nodes", 1)
        status = cluster.run_json(
            "submit", f"s3://{s3_server.bucket}/throttled", "--model=m", "--wait", *options
        )
    assert status["rating_count"] == 3


@pytest.mark.parametrize("body_byte_count", [None, 200], ids=["before-headers", "within-body"])
def test_a_stalled_request_is_retried(s3_server, start_cluster, monkeypatch, body_byte_count):  # noqa: F811
    prefix = f"stalled-{body_byte_count}"
    rows = "".join(f"{index // 3},{index % 3},{1 + index % 5}\n" for index in range(120))
    s3_server.put_object(f"{prefix}/a.csv", f"user_id,item_id,value\n{rows}".encode())
    first_read_lock = threading.Lock()
    is_first_read_closed = threading.Event()
    concurrent_requests = []

    def stall_first_read(request, forward):
        reply = forward()
        is_read = request.command == "GET" and "list-type" not in request.path
        if not is_read:
            return reply
        if not first_read_lock.acquire(blocking=False):
            if not is_first_read_closed.wait(timeout=10):
                concurrent_requests.append(request.path)
            return reply
        with contextlib.suppress(OSError):
            if body_byte_count:
                body_offset = reply.index(b"\r\n\r\n") + 4
                request.wfile.write(reply[:body_offset])
                # Unless these bytes count as progress, the worker's timeout precedes the client's.
                for offset in range(body_offset, body_offset + body_byte_count, 10):
                    request.wfile.write(reply[offset : offset + 10])
                    time.sleep(1)
            request.rfile.read(1)
        is_first_read_closed.set()
        return b""

    def run_job_with_stall():
        """Returns the status, or None if a missed heartbeat has restarted the read."""
        is_first_read_closed.clear()
        concurrent_requests.clear()
        with run_proxy(s3_server, lambda method, path: None, relay=stall_first_read) as environment:
            for name, value in environment.items():
                monkeypatch.setenv(name, value)
            cluster = start_cluster(1, "--meta-nodes=1")
            location = f"s3://{s3_server.bucket}/{prefix}"
            status = cluster.run_json("submit", location, "--model=m", "--wait")
            cluster.stop()
        first_read_lock.release()  # It raises unless a read has stalled.
        return None if concurrent_requests else status

    status = wait_until(run_job_with_stall, "a job without a restart", timeout=600)
    assert status["rating_count"] == 120
