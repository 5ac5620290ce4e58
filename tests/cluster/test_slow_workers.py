"""No slow machine or link sets the pace of a job."""

from collections import Counter

import pytest
from support.local_cluster import run_dsgd_json
from support.partition_proxy import LinkShape

JOB = ("synthetic:ratings=1000000", "--grid-size", 64)


def check_digest(status, tmp_path, *options):
    expected = run_dsgd_json(
        "train", *JOB, *options, "--output", tmp_path / "expected", "--overwrite"
    )
    assert status["digest"] == expected["digest"]


def reconfigure_workers(cluster, names, **values):
    for name in names:
        cluster.update_config(name, **values)
        cluster.restart_node(name)


@pytest.fixture
def unequal_cluster(start_cluster):
    """Every other worker has half the threads."""
    cluster = start_cluster(6, "--meta-nodes", 1, "--threads", 2)
    reconfigure_workers(cluster, cluster.list_workers()[::2], thread_count=1)
    return cluster


def test_workers_with_fewer_threads_get_fewer_stripes(unequal_cluster, tmp_path):
    cluster = unequal_cluster
    slow_names = cluster.list_workers()[::2]
    status = cluster.run_json("submit", *JOB, "--epochs", 2, "--model=m", "--wait")
    check_digest(status, tmp_path, "--epochs", 2)
    stripes = cluster.run_json("job", "ledger", status["job_id"])["epochs"][0]["stripes"]
    owned_counts = Counter(stripe["owners"][0]["owner"] for stripe in stripes)
    ring = [worker["name"] for worker in status["workers"]]
    for index, name in enumerate(ring):
        held_count = sum(owned_counts[owner] for owner in (ring + ring)[index : index + 3])
        # Equal segments give 32 stripes to every worker.
        assert held_count <= (24 if name in slow_names else 48), (name, owned_counts)


def test_a_job_that_fits_only_in_equal_segments_gets_them(unequal_cluster, tmp_path):
    cluster = unequal_cluster
    estimate = cluster.run_json("submit", *JOB, "--model=m", "--dry-run")
    limit_bytes = int(1.3 * estimate["memory_bytes_per_worker"])
    reconfigure_workers(cluster, cluster.list_workers(), memory_limit_bytes=limit_bytes)
    status = cluster.run_json("submit", *JOB, "--epochs", 2, "--model=m", "--wait")
    check_digest(status, tmp_path, "--epochs", 2)
    assert "unequal segments or spares do not fit" in cluster.read_log(cluster.get_leader())


def test_the_next_version_gets_unequal_segments_that_fit_at_once(unequal_cluster):
    cluster = unequal_cluster
    estimate = cluster.run_json("submit", *JOB, "--model=m", "--dry-run")
    limit_bytes = int(1.4 * estimate["memory_bytes_per_worker"])
    reconfigure_workers(cluster, cluster.list_workers(), memory_limit_bytes=limit_bytes)
    submit = ("submit", *JOB, "--epochs", 1, "--model=m", "--force-ingest", "--wait")
    first, second = (cluster.run_json(*submit) for _ in range(2))
    assert (first["attempt"], second["attempt"]) == (2, 1)
    assert first["digest"] == second["digest"]
    stripes = cluster.run_json("job", "ledger", second["job_id"])["epochs"][0]["stripes"]
    # Equal segments have at most 11 stripes.
    assert max(Counter(stripe["owners"][0]["owner"] for stripe in stripes).values()) > 11


def test_a_worker_with_a_slow_link_is_replaced(start_cluster, tmp_path):
    cluster = start_cluster(5, "--meta-nodes", 1, "--threads", 1, use_proxies=True)
    shapes = LinkShape(bytes_per_second=3e5), LinkShape(bytes_per_second=3e5)
    cluster.proxy.shape_node("worker-2", cluster.list_workers(), *shapes)
    status = cluster.run_json("submit", *JOB, "--epochs", 5, "--model=m", "--wait")
    check_digest(status, tmp_path, "--epochs", 5)
    assert "worker worker-2 has links" in cluster.read_log(cluster.get_leader())
