"""A worker does not take S3's throttling for a read that hangs."""

import functools
import time

import pytest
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
