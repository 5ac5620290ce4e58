"""Publications while one worker reaches the leader, but not the other workers or S3."""

import os
from unittest import mock

from support.s3_server import make_error_reply, run_proxy, s3_server  # noqa: F401
from test_publishing import export_files, read_files, run_job


def test_a_publication_continues_without_an_isolated_worker(start_cluster, tmp_path):
    cluster = start_cluster(5, "--meta-nodes", 1, "--threads", 1, use_proxies=True)
    run_job(cluster, "m", "--publish", tmp_path / "expected", "--publish-top-k", 5)
    cluster.partition(["worker-3"], set(cluster.list_nodes("worker")) - {"worker-3"})
    cluster.run("model", "publish", "m", tmp_path / "model", "--top-k", 5, timeout=400)
    assert read_files(tmp_path / "model") == read_files(tmp_path / "expected")


def test_a_publication_continues_without_a_worker_whose_s3_requests_fail(
    start_cluster,
    s3_server,  # noqa: F811
    tmp_path,
):
    with mock.patch.dict(os.environ, s3_server.make_environment()):
        cluster = start_cluster(3, "--meta-nodes", 1, "--threads", 1)
    run_job(cluster, "m")
    with run_proxy(s3_server, lambda *_: make_error_reply(400, "BadRequest")) as environment:
        with mock.patch.dict(os.environ, environment):
            cluster.restart_node("worker-0")
        cluster.run("model", "publish", "m", f"s3://{s3_server.bucket}/model")
    assert s3_server.read_objects("model") == export_files(cluster, "m", tmp_path / "export")
