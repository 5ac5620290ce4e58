"""Transfers while one worker reaches the leader, but no other worker."""

import pytest
from test_publishing import JOB, read_files, run_job


@pytest.mark.parametrize("kind", ["publish", "import"])
def test_a_transfer_continues_without_an_isolated_worker(start_cluster, tmp_path, kind):
    cluster = start_cluster(5, "--meta-nodes", 1, "--threads", 1, use_proxies=True)
    source, target = tmp_path / "source", tmp_path / "target"
    if kind == "publish":
        run_job(cluster, "m", "--publish", source, "--publish-top-k", 5)
    else:
        cluster.run("train", *JOB, "--output", source)
    cluster.partition(["worker-3"], set(cluster.list_nodes("worker")) - {"worker-3"})
    if kind == "publish":
        cluster.run("model", "publish", "m", target, "--top-k", 5, timeout=400)
    else:
        cluster.run("model", "import", "m", source, timeout=400)
        cluster.run("model", "export", "m", "--output", target)
    assert read_files(target) == read_files(source)
